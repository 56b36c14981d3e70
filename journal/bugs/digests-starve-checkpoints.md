# Frequent digests cancelled every checkpoint

**Found by:** a model-run test of the [bound on undo logs](undo-logs-pass-the-memory-limit.md), which introduced it.

**How it showed:** At the memory limit, with a disk of 0.7 MB/s and a digest every 2 s, five checkpoints were abandoned in 420 s and none was stored.

**Cause:** Each digest opens an undo log, which the running checkpoint retains after the digest has ended. At the bound, the checkpoint was abandoned
with the digests, and the next one met the same digests.

**Fix:** `StateHolder` skips digests while a checkpoint runs and the undo logs take over half of their room. At the bound it abandons the
running digests, and the checkpoint only if the bound is still exceeded at the next tick.

**Test:** `StateHolderTests.digestIsSkippedWhileACheckpointRetainsHalfOfTheLimit` and `digestIsAbandonedBeforeTheCheckpoint`.
`checkpointAndDigestEndOnceTheyRetainMoreThanTheLimitAndTheImages` now reports the excess at two ticks, with the same assertions.

**Cost:** During such a checkpoint, `verify digests` lacks that replica's answer, and a divergence is found only by the checkpoint's digest or a later one.

**Measured:** The same case stored two checkpoints in 420 s and abandoned none, also without the [fix of extensions](extensions-exceed-memory-limit.md).
While they ran, undo logs still took the allocated memory to about 1.4 times the limit, which their bound permits.
