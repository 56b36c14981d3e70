# A slow checkpoint or digest passed the memory limit

**Found by:** a model-run analysis of [stalls on a saturated disk](saturated-disk-stops-sales.md).

**How it showed:** Undo logs grew beyond `state-memory-bytes` while a checkpoint or digest ran.

**Cause:** A snapshot retains the undo logs of all later ones, and only the leases of transfers were limited.

**Fix:** Above the limit, `StateHolder.limitUndoBytes` ends the checkpoint's pacing. Above the limit plus the images, which is the most that one
snapshot saves, it abandons the digests, and [then](digests-starve-checkpoints.md) the checkpoint.

**Test:** `StateHolderTests.checkpointIsNotPacedOnceItsUndoLogsExceedTheLimit` and `checkpointAndDigestEndOnceTheyRetainMoreThanTheLimitAndTheImages`.

**Cost:** An abandoned checkpoint is written again. Not measured.
