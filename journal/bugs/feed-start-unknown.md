# After an upgrade, replicas waited for events that never existed

**Symptom.** In 7 of 600 seeds of `verify simulate --upgrade`, a replica stayed incomplete while a minority was away, or never stored its
transfer, which left no quorum. No data was lost.

**Cause.** Entries before format version 7 have no events. Only the process that had executed the last of them knew that, and forgot it at a restart.
Any other took the range for a gap, which only a majority of intact disks can declare empty.

**Fix.** `FeedStart` keeps that cursor in the name of an empty file, and every response about events carries it. A restored cluster's feed also
starts late, and still needs that majority.

**Test.** `FeedScenarioTests.aReplacedDiskDoesNotWaitForEventsThatPrecedeTheUpgrade`.
