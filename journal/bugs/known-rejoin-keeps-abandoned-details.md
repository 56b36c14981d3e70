# A rejoin kept the details of an abandoned history

**Found by** a model-run test on real processes. A replica restored from an abandoned history transferred the state, and returned other passengers' details for 20 of 20 bookings. The digests agreed.

**Cause.** Details are identified by their log position, and a transfer reused those of a checkpoint with the same term.

**Fix.** A replica whose lineage conflicts with the cluster's gets no transfer until it has moved all its files away. So only a prefix is ever reused.

**Tests.** `ForkScenarioTests.minorityOnAbandonedDisksChangesNoAnswer` and `AbandonedHistoryIT`.

**Cost.** See [the design](../history-identity.md), which also lists what failed.
