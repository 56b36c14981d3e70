# A voter that the abandoned history had added took the cluster over

**Found by** a model-run test on real processes. A cluster grew to five voters, returned to copies from before that, and sold 20 seats. Replica 4 then started on its own disk.
The others adopted its membership, elected it, and lost the sales.

**Cause.** A replica adopted a newer membership from any holder of the cluster id.

**Fix.** Lineages are compared before a term, a membership, a claim or a tombstone is used. A replica that adopts a membership also stores the sender's lineage, so it cannot
relay it to the other side.

**Tests.** `ForkScenarioTests.votersThatTheAbandonedHistoryAddedRemoveNoVoter` and `OtherHistoryTests.membershipOfAStalePeerBindsTheReplicaToThatHistoryAcrossARestart`.

**Cost.** See [the design](../history-identity.md), which also lists what failed.
