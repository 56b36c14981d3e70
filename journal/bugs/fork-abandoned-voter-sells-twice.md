# A replica restored from an abandoned history sold sold seats

**Found by** a model-run test on real processes. The restored copy was shorter than the new history, and ended in the same term. It answered 201 for 20 of 20 sold seats, and its feed omitted their sales.

**Cause.** Raft matched the logs by index and term, so the replica executed the new history's suffix on the abandoned state.

**Fix.** Each term has a random id, which the hello compares. The replica rejoins without its state, details and events.

**Tests.** `ForkScenarioTests.minorityOnAbandonedDisksChangesNoAnswer` and `clusterOfVersion7RefusesAHistoryWithEarlierLogTimes`, and `LineageTests`.

**Cost.** See [the design](../history-identity.md), which also lists what failed.
