# A hidden reopening kept a dropped train on sale

**Found by** a model-run test of [the fix for relief trains](rail-closed-relief-train-refuses-passengers.md). A train was withdrawn, reopened, closed, loaded again and opened. `--close-withdrawn` then left it on sale.

**Cause.** Closing it kept the reopening in a flag that the importer cannot see, so the import that had the train again sent nothing to clear it.

**Fix.** The flag is gone: closing a reopened departure ends its reopening. Loading every closed departure at each import was tried first, and broke the rule that a repeated import sends nothing.

**Test.** `WithdrawalTests.aReopeningEndsWhenTheFeedHasTheTrainAgainWhileItIsClosed`.

**Cost.** An import withdraws such a train again, and says so.
