# A swap on a train under way needs seats for passengers who have left (open)

**Found by.** A model's reading of the code, confirmed by the test below.

**Symptom.** A swap is refused, and lists a booking as unplaced, although that journey has ended.

**Cause.** Every line of a live booking has seats of the current definition, and no two lines share a seat on a leg, also on a past one.

**Options.** None was built. Letting ended lines overlap is unsafe, because a delay returns past legs to sale, and cancelling one of the
lines would then free the other's seat. Keeping the labels of a vanished seat needs a new kind of line, which the clients of 0.3.0 cannot decode.

**Workaround.** Cancel the listed lines, which also frees their seats.

**Test.** `MoveReportTests.swapOnATrainUnderWayIgnoresPassengersWhoHaveLeft`, expected to fail.
