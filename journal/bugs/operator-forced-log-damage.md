# Damage in a forced replica's log cost sales that the disks held

**Found by** a model-run test of the operator's tools. The skip was a lead from reading the code.

**Symptom.** Of three replicas, one had lost its disk, one lagged, and the forced one had a flipped bit in an entry that the
lagging one held. Five of five later sales were lost, whether the bit flipped before or after `force-vote`. So were sales that preceded the damage.

In the simulator, an intact replica also skipped, which empties its log, because such a forced log was longer than its own.

**Cause.** Damage that the start found ended the log there, or reset it to the checkpoint. That suits a stale replica, whose peers have
the rest. Damage that only the replay found took the vote away after every force, until the operator erased the directory. Before
the replay reached it, the replica reported a complete copy.

**Fix.** A forced start verifies the log after the checkpoint (`Log.openIntactSuffix`). The replica votes with the entries after the last damage,
reports no complete copy, and transfers a state that these entries continue, as it does without a checkpoint. The earlier entries stay on the disk until then.
If no peer has such a state, `--discard-gap` keeps those instead. A truncated file, and one without a header, are read as far as they are intact.

Verifying in `force-vote` was rejected, because it misses later damage. A file without a header is never joined to older files, because it may have begun with a reset.

**Tests.** `ForcedVoteScenarioTests.forcedLogKeepsThePurchaseAfterDamageThatAPeerCovers`, for five kinds of damage, and
`intactLogDoesNotSkipBecauseADamagedForcedLogIsLonger` fail without the fix. `ReplicaStorageTests` covers `--discard-gap`.
`DAMAGED_LOG_IS_HOLDER` shows the skip in the Spin model.

**Cost.** A forced start reads that part of the log once more; not measured. Where no peer covers the damage, the cluster waits for
`--discard-gap`. A restart before the next checkpoint can meet the old damage again, and then needs a repair or another force.

**Open.** Entries after the damage are still lost if the log records none of them as committed, which concerns its last writes.
Raft starts from a committed entry, and nothing else shows that a peer's state precedes these entries: the terms of the damaged ones are unknown.
`ReplicaStorageTests.forcedLogKeepsAnUncommittedEntryAfterItsDamage` is expected to fail. Likewise, only a peer's state covers damage,
and not its uncommitted entries or a part of another damaged log.
