# A move split a journey, and reported no other train

**Found by.** A model-run test.

**Symptom.** Of two lines on one train, one moved to a later train. `has_other_departures` was false.

**Cause.** The flag counted the departures from before the move.

**Fix.** A line that stays on the source sets it too.

**Test.** `MoveReportTests.bookingThatKeepsALineOnTheSourceHasOtherDepartures`.

**Cost.** None.
