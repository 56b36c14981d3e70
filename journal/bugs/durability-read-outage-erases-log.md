# A start with an unusable checkpoint deleted an intact log

**Found by** a model-run test of durability, which made reads of the details files fail for some seconds.

**Symptom.** Replicas that were restarted during the errors deleted their logs. 20 of 20 sales after the last checkpoint were lost,
although no file was ever damaged.

**Cause.** The start verified the checkpoint, took the I/O error for damage, and opened the store empty. Compared with index 0,
a log whose first files had been discarded seemed to start too late, and was reset. A missing data file or a damaged manifest did the same.

**Fix.** An I/O error no longer fails a verification: it marks the file, and leaves `checkpoint.verify` for the next start.
A log without a checkpoint is kept wherever it starts. The replica is stale, and repairs its state from a snapshot that the log continues.

Two more paths of the same kind were closed. A missing manifest had its data files deleted as unlisted; they now stay if the log shows that there was
a checkpoint. A missing log file had the other log files deleted at once; a stale replica now changes a damaged log only once it knows a leader.

Opening such a log as one with a gap was rejected, because the end of a gap is spread as a skip point.

**Tests.** `ReadErrorScenarioTests.restartDuringAnOutageKeepsEveryLog`, `ForcedVoteScenarioTests.startWithoutAFileLosesNothingIfItIsPutBack`.

**Cost.** That log stays on the disk during the transfer.
