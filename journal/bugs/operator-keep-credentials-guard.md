# `restore --keep-credentials` missed a running cluster without the token `admin`

**Found by.** A model-run test.

**Symptom.** The restore succeeded beside three running replicas, and one client bought the same seat from both clusters.

**Cause.** The guard asked for statuses with `client.properties`, and took a missing file or any failure, even a refused token, for silence.

**Fix.** `ReplicaProbe` connects to each address of the directory without a token. Whatever accepts the connection counts, unless it shows a
certificate of another CA.

**Other options.** Counting only completed handshakes would miss a paused replica, and one whose certificate has expired.

**Test.** `KeptCredentialsTests`: `oneRunningReplicaRefusesTheRestoreWithoutAnyToken` and `pausedReplicaRefusesTheRestore`.

**Cost.** An unrelated program without TLS at a former address refuses the restore, until the address is corrected.
