# A purge on a nearly full disk stopped sales for good

**Found by:** a model-run test of storage.

**How it showed:** With 180 MiB free, 1 MiB of state and 525 MiB of log, the purge left 52 MiB. Every checkpoint was
refused, `DISK_FULL` never ended, and every restart ran out of space.

**Cause:** A purge replaces the spare log files, and created up to three of 64 MiB whatever the free space. Only a
checkpoint frees the log, but none could write with under 128 MiB free.

**Fix:** A new log file takes at most a sixteenth of the free space. A checkpoint may use the log's reserve, as a
collection does, if all images fit in half of the free space and are smaller than the log after the stored checkpoint.
Without the first condition a checkpoint that cannot finish would take the space that keeps the log alive.

**Test:** `LogTests.expiryOnAShortDiskLeavesMostOfTheFreeSpace`,
`GarbageCollectionTests.checkpointUsesTheReserveOnlyWhileItIsAvailable` and
`DiskBudgetTests.checkpointMayUseTheReserveIfItFitsAndFreesMoreThanItWrites`.

**Cost:** Smaller log files with under 1 GiB free. Not measured.
