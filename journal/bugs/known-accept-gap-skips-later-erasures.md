# `restore --accept-gap` revived details whose erasure was in an intact segment

**Found by.** A model-run test.

**Symptom.** The booking had its details again, and the output gave the gap's start as the archive's end.

**Cause.** Entries between a gap and the next base cannot be executed, and were ignored. So were the records after a damaged one.

**Fix.** Their `EraseDetails` commands are decoded and all applied. Exchanges in the gap are unknown, so an erasure that matches no booking's
departures applies to all with its id. The warning names both ends of each gap.

**Test.** `ArchiveRestoreTests`: `erasureAfterAnAcceptedGapApplies` and `erasureOfABookingThatMovedInAGapErasesAllWithItsId`.

**Cost.** After a gap, a restore may erase too much.
