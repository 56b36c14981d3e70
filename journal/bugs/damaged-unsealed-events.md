# Damage in an unsealed file of events passed for a torn write

**Symptom.** In the simulator, a replica with one flipped bit and a peer that had yet to fetch the same events agreed that
those did not exist. Both were complete, and the feed started after the damage, while the third replica had the events.

**Cause.** Only a sealed file's name has its end, so a start saw no loss in an unsealed one, and the disk still counted as intact.

**Fix.** Events are synced before their checkpoint, so an unreadable tail that leaves a gap before the checkpoint is damage.
Later events are emitted again. A torn page of a fetch counts as damage too, which lasts until the fetch is repeated.

**Test.** `FeedScenarioTests.aReplicaWithADamagedUnsealedFileIsNotCompleteWhileAnUnreachableReplicaMayHaveItsEvents`.
