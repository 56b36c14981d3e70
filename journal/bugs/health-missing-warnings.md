# The verdict omitted four conditions that need an operator

- **Found by** a model-run test of the operator's tools.
- **Symptom.** The dashboard's top line was green while two of five replicas answered without voting, and while digests differed. Neither it nor `status` named the replica at its memory
  limit. With three of five disks erased, every recovery looked busy.
- **Cause.** `ClusterHealth` had no such warnings, and only `status` compared digests. A replica's status did not tell its own memory limit from a peer's, nor a stale disk from a slow start.
- **Fix.** `ReplicaHealth` ends with `isStale` and `isAtMemoryLimit`, and `ClusterHealth` warns of all four. The warning of a lost majority names the manual's procedure and no
  command, because `force-vote` loses data if a disk could still return.
- **Test.** `HealthTests.replicaThatAnswersButDoesNotVoteIsNamed`, `differingDigestsAreAWarning` and `onlyTheReplicaAtItsOwnMemoryLimitIsNamed`;
  `HealthScenarioTests.lossOfAMajorityOfTheDisksAsksForAnOperator`.
- **Cost.** Two bytes at the end of a status, which earlier clients ignore. The text of the digest warning of `status` changed.
