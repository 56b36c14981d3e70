# A retailer's retry sold again after TLS or its role changed

**Found by** a model-run test on real processes.

**Symptom.** A retry under a random UUID made a second booking after `restore --no-tls`, and after `certificate enable-tls`.

**Cause.** A random UUID belongs to a retailer's name, but is shared by all other roles. Neither side looked in the other's scope.

**Fix.** `KeyScopes` lists every id that a key can have had, for any role. A token is marked for those lookups if its cluster changed TLS, or if its name has had the other kind of role. A retailer skips the shared id if another seller has a booking there.

**Rejected.** Lookups for every token, which double the log entries of every cluster. One shared id for retailers too, which lets one get another's receipt.

**Test.** `KeyOwnerTests`.

**Cost.** With such a token a random UUID takes one more log entry and round trip, as named keys already did; for a retailer also a read. Not measured.
It first gave retailers receipts of other sellers: see [fixes-retailer-reads-plain-key](fixes-retailer-reads-plain-key.md).
