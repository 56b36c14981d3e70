# The archiver stalled at two large adjacent entries

**Found by.** A model-run test.

**Symptom.** It stopped without an error, also after a restart.

**Cause.** A page begins with the archive's last entry, which proves the history, and had 2 MiB, the size of one entry.

**Fix.** A page holds any two entries. The fix is in the replica, so it also serves an archiver of 0.3.0.

**Test.** `ArchiveLogTests.replicasPageHasTwoEntriesOfTheLargestSize`.

**Cost.** A replica's buffer for an archiver has 4 MiB instead of 2.
