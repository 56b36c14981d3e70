# One restored disk returned the whole cluster to an abandoned history

**Found by** a model-run test on real processes. Three replicas returned to older copies and sold 20 seats. One was then restored from a copy with the longer, abandoned log.
Both intact replicas replaced their state by its state, and all 20 sales were lost.

**Cause.** A leaderless replica followed the peer with the highest commit index, even a stale one. The stale replica also counted as caught up, because its *own* commit
index exceeded the join index.

**Fix.** The hello compares lineages, so the intact replicas refuse that disk, and it moves its data away once they commit. Without any format, a stale replica supplies no data, and has
caught up only when the leader's log has reached its commit index.

**Tests.** `ForkScenarioTests.minorityOnAbandonedDisksChangesNoAnswer`, `AbandonedHistoryIT`, `FetchServerTests.staleSourceOffersNeitherLogNorState` and
`OtherHistoryTests.staleReplicaWithALongerCommittedLogDoesNotCatchUp`.

**Cost.** See [the design](../history-identity.md), which also lists what failed.
