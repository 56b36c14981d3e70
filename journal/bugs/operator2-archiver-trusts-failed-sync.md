# A restarted archiver continued after entries that were not on the disk

**Found by.** A model-run test.

**Symptom.** After a failed write-back and a restart, it reported the present as restorable, but the log had a gap once the page cache was dropped.

**Cause.** A start read the last segment through the page cache, and did not sync it.

**Fix.** A start syncs that segment, and reads it with direct I/O. After a failed sync, the running archiver writes the entries to a new segment.

**Other options.** The first fix passed its unit tests and failed on ext4: the block of the failed write-back gave `EIO` to a direct read, and the
start ended. An unreadable block now counts as damage, for a restore too.

**Test.** `ArchiveLogTests`: `restartSyncsWhatAKilledProcessHasWritten` and `entriesOfAFailedSyncAreWrittenAgain`. The script required that the archiver exits, so
[it changed](../repro-changes/operator2-archiver-trusts-failed-sync.diff).

**Cost.** None.
