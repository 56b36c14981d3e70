# An archiver on a full disk never deleted its expired files

**Found by.** A model-run test.

**Symptom.** Every start exited beside expired bases, and left an empty segment.

**Cause.** Deletion waited for the log time of a successful append, and a failed append ended the process.

**Fix.** Deletion goes by the last entry that was seen, plus the monotonic time since, and at most by the wall clock. A failed append is repeated in a
new segment, and leaves no file. A start deletes an interrupted download, and no base is fetched while appends fail.

**Other options.** With the wall clock alone, a clock that jumps ahead would delete the whole window.

**Test.** `ArchiveMaintenanceTests.archiverFreesSpaceWithoutAnyAppend`; `ArchiveLogTests.appendsOnAFullDiskLeaveNoFilesAndResume`. The script required
that the archiver exits, so [it changed](../repro-changes/operator-archive-full-disk-never-expires.diff).

**Cost.** None.
