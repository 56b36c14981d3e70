# The force-vote procedure erased a log that held every sale

**Found by** a model-run test of the operator's tools.

**Symptom.** Two disks of three were lost. The third had a flipped bit in its checkpoint, and an intact log from index 1. The forced cluster made no progress, the manual
said to erase that disk, and 0 of 50 sales remained.

**Cause.** A damaged checkpoint always started a repair, which only a peer's state can end. The manual concluded from the stall that the log was useless.
[Letting such a log lead](forced-damage-during-upgrade.md) has an empty peer rebuild the state, but does not help a single replica.

**Fix.** A forced start, which verifies both, discards a damaged checkpoint if the log holds every entry from index 1 through its point, and replays the log. A checkpoint
beyond the log's end is kept, since its missing file may be put back. The manual then moves the manifest away before it erases anything.

Steps 3 and 5 had the same mistake: they discarded directories and entries that another choice of forced replicas could need. The procedure now begins with a copy of every directory.

**Rejected.** Replaying on any disk would change the restart rules, and a stale replica's peers have its state. Discarding in `force-vote` would miss later damage.

**Tests.** `ReplicaStorageTests.forcedStartDiscardsADamagedCheckpointThatItsLogCovers` and `ForcedVoteScenarioTests.forcedReplicaReplaysACompleteLogInsteadOfItsDamagedCheckpoint`
fail without the fix, the latter for a single replica. `damagedCheckpointIsKeptUnlessAForcedLogCoversIt` checks its limits.

**Cost.** Such a replica may replay its whole log although a peer could send a state; not measured. The operator needs space and time for the copies.
