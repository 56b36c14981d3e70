# An overlapping command made a revoked token valid again

**Found by:** a model-run test of the operator's tools.

**How it showed:** `token issue` overlapped `token revoke`. Both succeeded, and the revoked token sold through every
replica.

**Cause:** Each command read the list of tokens and rewrote all its copies, without a lock.

**Fix:** `token`, `certificate` and `replace` hold a lock on `cluster.lock` from their first read to their last write. A
revocation releases it before it waits for the replicas, so that it cannot delay another one. A hash in `revoked-tokens`
is never written to a list again, which also repairs a directory that already lost the race, at its next token command.

**Test:** `CredentialCommandTests.concurrentCommandsLoseNoToken` and `revokedTokenIsNeverWrittenAgain`.

**Cost:** Commands on one directory wait for each other.
