# Another train's run counted as the recurrence of a cancelled train

**Found by** a model-run test of imports. A booked train was cancelled, and returned once after midnight, at the times that train 555
had a week earlier. The import asked nothing, and the seat sold again.

**Cause.** `Confirmation` compared only stops and times, in the cluster and in the feed. Its check for an extra train did too.

**Fix.** The other run must have the train's number or `trip_id`. The check for an extra train applies to each week's import, so it
still accepts any run for a train without a number, or one that its own calendar or the cluster repeats.

**Test.** `ConfirmationTests`: `asksAboutACancelledTrainThatReturnsAtTheTimesOfAnotherLoadedTrain`,
`asksAboutACancelledTrainThatReturnsAtTheTimesOfAnotherNewTrain` and `asksAboutAnExtraTrainAtTheTimesOfAnotherUnlessItsCalendarRepeatsIt`.

**Cost.** A train that changes both its number and its `trip_id` between runs can need a row near a protected departure.
