# A transfer reused details of an abandoned history

**Found by** a model-run test of durability, on real processes.

**Symptom.** Replica 1 was transferring when the other two disks were lost. After `force-vote --discard-gap`, new sales
and a crash, it rejoined by a transfer and returned other passengers' details for 64 of 160 bookings. With a shorter new
history, every start exited instead.

**Cause.** `checkpoint.partial` survived the procedure, and a transfer reused it whenever its index was not above the
snapshot's. Details are identified by their log position alone, which the new history assigned again. Image hashes cannot
notice, since an image that is shorter than its base is fetched whole.

**Fix.** `CheckpointStore.acquireBase` uses saved progress only for a snapshot of the same term, which the same leader has
ordered, and otherwise falls back to the stored checkpoint. No base may be ahead of the snapshot in index, term, log time
or position. Both forms of `force-vote` also make the next start delete the progress and verify the checkpoint, because a
history on erased disks can reach the same term again.

Asking the source to confirm the base's entry was rejected: it has often discarded that entry.

**Tests.** `CheckpointStoreTests.savedProgressIsNoBaseForTheStateOfAnotherHistory`, `ReplicaStorageTests.forcedVoteDropsTheProgressOfATransfer`.

**Cost.** A transfer that is interrupted across an election starts again from the stored checkpoint. The first start after
`force-vote` reads the whole checkpoint. Neither was measured.
