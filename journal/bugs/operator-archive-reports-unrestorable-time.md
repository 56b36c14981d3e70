# The archiver reported a time that no restore reached

**Found by.** A model-run test.

**Symptom.** After the deletion of the current segment or the truncation of the only base, the reported time stayed current.

**Cause.** It came from a base's name and an index in memory.

**Fix.** `ArchiveVerifier` rereads the newest base and the log after it: at the start, after each base or gap, and at intervals. Each append is read
back, and the files' sizes are compared before each report. Without an intact chain the time is 0, and a base is taken. A restore falls back to the
base before a damaged one. See [the archive](../archive.md#verification).

**Test.** `ArchiveMaintenanceTests`: `deletedSegmentIsNotRestorableUntilTheNextBase`, `damagedBaseCallsForAnotherWhileAnEarlierOneServes` and
`flippedBitInTheLogFailsAPass`; `ArchiveRestoreTests.damagedBaseIsReplacedByAnEarlierOne`.

**Cost.** One read for each append, and rereads for 2% of the time. After a restart the time is 0 until the base has been read.
