# A skip and a transfer waited for each other's disk space

- **Found by** a simulated sweep of disk sizes, while the sales of a slow transfer were cancelled and replaced. Of 24 runs, 4 repeated the transfer without end, although the state needed a quarter of the disk.
- **Cause.** The saved progress and the log that it shared filled the disk. The next skip had no spare file, so the gap did not count as durable, and the progress was not deleted.
  An earlier skip had long separated the log from the checkpoint. A manifest that did not fit was not counted as a refused write either.
- **Fix.** A stored log that no longer continues the checkpoint permits the deletion, and a refused manifest counts. Of 96 runs, 95 then ended within 40 s of simulated time, and one after 97 s.
- **What remains.** In that run the log after the gap took the space that the transfer needed, without filling the disk. Only a skip frees it, and a follower can skip only behind the leader's tail.
  Under load that happens soon; on an idle cluster the transfer repeats until the log has filled the disk.
- **Rejected.** Suspending that log after a refused transfer cured one case, and prolonged that run beyond 150 s: an idle leader's tail does not move on, and the disk no longer filled.
- **Tests.** `TransferProgressScenarioTests.savedProgressIsDeletedWhileASkipWaitsForItsSpace` and `CheckpointFaultTests.manifestThatDoesNotFitCountsAsARefusedWrite`.
