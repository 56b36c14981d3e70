# A skip and a transfer waited for each other's disk space

- **Found by** a simulated sweep of disk sizes, while the sales of a slow transfer were cancelled and replaced. Of 24 runs, 4 repeated the transfer without end, although the state needed a quarter of the disk.
- **Cause.** The saved progress and the log that it shared filled the disk. The next skip had no spare file, so the gap did not count as durable, and the progress was not deleted.
  An earlier skip had long separated the log from the checkpoint. A manifest that did not fit was not counted as a refused write either.
- **Fix.** A stored log that no longer continues the checkpoint permits the deletion, and a refused manifest counts. Of 96 runs, 95 then ended within 40 s of simulated time, and one after 97 s.
- **A second cause.** In that run the log after the gap took the space that the transfer needed, without filling the disk. Only a skip frees it, and a follower skipped only behind the leader's tail,
  which an idle cluster hardly moves. A directed scenario repeated its transfer 40 times in 60 s.
- **Its fix.** For 3 s after a refused transfer, the log is limited as on a full disk, and its files before the skip are deleted. A follower that has a gap and takes no entries may skip within the leader's tail:
  safety needs only that its log lacks the skip point, which is all that the model assumes.

  | Change | The directed scenario ends after |
  |---|---|
  | The limit and the skip within the tail | 2 to 38 s, in three seeds |
  | Also the deletion | 2 s, in five seeds |

  The limit alone made the run of 97 s last over 150 s, since the disk no longer filled.
- **Tests.** `TransferProgressScenarioTests.savedProgressIsDeletedWhileASkipWaitsForItsSpace` and `logAfterTheGapMakesRoomForATransferOnAnIdleCluster`; `CheckpointFaultTests.manifestThatDoesNotFitCountsAsARefusedWrite`.
