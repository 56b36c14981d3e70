# The upgrade from 0.1 deadlocks if its majority needs a transfer

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Three intact replicas of five never served after the upgrade, because one lacked log entries that the others had discarded. With three lost disks, no
  further replica could be started, and `backup --stored` refused the remaining directories.
- **Cause.** A conversion ends at the first committed entry of this release. That commit needs the lagging replica, which needs a transfer, which a converting replica
  does not offer.
- **Still open.** The deadlock remains. Sending an old checkpoint would be a second transfer protocol for a format that is only read. Converting before the commit is
  unsafe: replicas must convert at the same index to get the same bytes, and only a commit fixes that index.
- **Mitigation.** `backup --stored` converts a checkpoint of 0.1 and its log in a temporary directory (`OldDirectoryConverter`), so the data can always be restored into a
  new cluster. A converting replica logs what it waits for, and the manual states the precondition. A directory of 0.1 with no checkpoint at all is still refused;
  a replica that has its whole log needs to send no state.
- **Tests.** `UpgradeTests.storedBackupConvertsADirectoryWithoutChangingIt`; `aMajorityServesAlthoughOneOfItNeedsATransfer` is expected to fail.
- **Cost.** Such a backup needs temporary space for one checkpoint.
