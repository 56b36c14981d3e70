# A restore ended early if the last segment and `archive.prom` were missing

**Found by.** A model that read the manual's known limits.

**Symptom.** It reported success without the last sales. A restarted archiver also lowered the index in that file to what remained.

**Cause.** A missing file counted as index 0.

**Fix.** A missing or damaged `archive.prom` counts as a gap. Its index never falls, and the restorable time is 0 until the log has reached it again.

**Test.** `ArchiveRestoreTests.archiveWithoutItsEndMarkerIsRefused`.

**Cost.** A copy of an archive without that file needs `--accept-gap`.
