# A repair replaced the only copy of sales by an older state

**Found by** a model-run test of the operator's procedures.

**Symptom.** Of three replicas, one lagged, one had lost its disk, and one had damaged `metadata` and the only copy of 20
sales. Seconds after a start without a leader, the third had taken the first one's state, and `force-vote` came too late.

**Cause.** A repair accepted the current state of any single peer, and installing it discards the whole log.

**Fix.** `SnapshotBounds`: a replica that awaits a repair takes a snapshot at its own marker, which commits after everything
it can have acknowledged, or else one at or above its last entry. The commit index would not do, because the last entries
may be acknowledged without being known as committed. The check precedes the download, since installing comes after the
checkpoint is replaced.

A forced replica whose checkpoint is damaged now keeps its log, and accepts any snapshot that this log continues.
`force-vote` has the next start verify the checkpoint, or damage that loading finds would make the replica stale again.

**Test.** `ForcedVoteScenarioTests.repairFromALaggingPeerKeepsTheOnlyCopyOfAPurchase`, for four kinds of damaged file.

**Cost.** Without a leader such a repair waits. The replica is stale either way, so no sale waits for it.
