# Closing the sales of a reopened train made it refuse moved passengers

**Found by.** A model-run test.

**Symptom.** A withdrawn train was reopened, and then closed to reserve its seats. Every move to it was unplaced with `SALES_CLOSED`.

**Cause.** `CLOSED` with `removedFromTimetable` meant both "withdrawn and closed" and "reopened and closed".

**Fix.** From version 8, closing a reopened departure clears that mark, so it is an ordinary closed departure. [Keeping the mark in a hidden flag](fixes-closed-reopening-survives-import.md) failed.

**Options.** A flag in `DepartureState` would let an import keep it, but the clients of 0.3.0 refuse unknown flags, and with them the whole list of departures.

**Test.** `MoveReportTests.reopenedTrainTakesPassengersWhileItsSalesAreClosed`, and the naive model.

**Cost.** An import that lacks the train withdraws it again, also after a further `open-sales`.
