# A replica without `had-tokens` sold a retried request again

**Found by** a model-run test on real processes.

**Symptom.** After `restore --no-tls`, a replica that had lost `security/` derived another request id, and made a second booking.

**Cause.** A local file decided whether keys belong to the presented token.

**Fix.** From format version 8, a replica that has the file sets a flag in the replicated state, and one that lacks it reads that flag.

**Rejected.** A mark in the cluster id, which clusters that are already restored lack. A comparison in the handshake, which backups would not carry.

**Test.** `KeyOwnerTests.keysKeepTheirScopeOnAReplicaThatLosesItsMarkerFile`.

**Cost.** Without TLS, one log entry for each process's first named key, and one for each keyed request with a token that the cluster ignores. Bookings of such a restored cluster record the token's name as their seller.
