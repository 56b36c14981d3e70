# Erased details outlived the archive's retention by an hour

**Found by.** A model-run test.

**Symptom.** With a retention of 15 s, a segment still had them after 45 s.

**Cause.** Retention deletes whole segments, and one ended only after an hour or 256 MiB.

**Fix.** The archiver begins a segment just before it requests a base, so the earlier entries expire with the previous base.

**Other options.** A segment that begins after the base would leave the one with the base's index, and all before it in that file, for another
interval.

**Test.** `ArchiveTests.eachBaseBeginsASegment`.

**Cost.** None.
