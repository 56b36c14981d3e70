# The upgrade from 0.1 deadlocked if its majority needed a transfer

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Three intact replicas of five never served after the upgrade, because one lacked log entries that the others had discarded. With three lost disks, no
  further replica could be started, and `backup --stored` refused the remaining directories.
- **Cause.** A conversion ends at the first committed entry of this release. That commit needs the lagging replica, which needs a transfer, which a converting replica
  does not offer. It could not skip either, because no skip point is known after a restart of all replicas.
- **Fix.** Release 0.1 had no gaps, so a majority without gaps holds every entry that it committed. Its checkpoint is therefore a skip point, and a replica that starts
  with one says so. The lagging replica skips there, pulls the rest of the log and completes the commit. The others convert, and then send it the state. The Spin model
  asserts the premise: until the first skip, every committed entry is a skip point.
- **Forced disks** never skipped. They now do if a peer answers their probe with such a checkpoint, and as for every skip only while a complete copy has committed more
  than their last entry, which is the condition that the model checks under `FORCED_VOTE`.
- **Rejected.** Sending an old checkpoint would be a second transfer protocol for a format that is only read. Converting before the commit is unsafe: replicas must convert at
  the same index to get the same bytes. The recorded commit index is no skip point, since after a second start it may rest on a replica with a gap.
- **Also.** A replica with a gap can win an election before it has any state. So every converting replica proposes the entry that ends the conversion, not only a leader.
  `backup --stored` converts a checkpoint of 0.1 and its log in a temporary directory (`OldDirectoryConverter`).
- **Tests.** `OldCheckpointTests`, `UpgradeTests.aMajorityServesAlthoughOneOfItNeedsATransfer` and `storedBackupConvertsADirectoryWithoutChangingIt`. The simulator has no
  data of 0.1, so it does not cover this.
- **Cost.** One byte in the answer to a probe. In such an upgrade, sales resume before the lagging replica has the state, as after any skip. The stored backup needs temporary
  space for one checkpoint.
