# --skip-conflicts gave a deferred train a second departure under another train's number

**Found by** a model-run test of imports. Train 100 moved across midnight and became 102, and the former 102 became 104. The
replacement of 100 was deferred, but departure 102 got its new times, so one seat sold on both.

**Cause.** `PlanExecutor` exempted a train that was closer to its own departure than to the deferred one. But the matcher also gives
an unidentified train the unprotected departure of its name, which is no evidence.

**Fix.** Such a match (`Match.reusesName`) waits like a new train. So does a train that has the `trip_id` of a deferred departure
and not of its own.

**Test.** `LoadOrderTests.defersAMovedTrainThatTakesTheNumberOfAnotherDeparture`.

**Cost.** If an edition reassigns its numbers or trip ids among daily trains, one skipped conflict can defer them on all dates.

**Regression.** The search for such departures had made `--skip-conflicts` 1.5 times as slow on frequent lines. It now skips a train
within 90 minutes of a departure with all its calls, because the three-hour search finds any closer one. With 1,600 trips on
7 dates, one run took 32.4 CPU seconds, against 48.2 and 48.7 before; `--diff` took 29.6. No unit test covers the time.
