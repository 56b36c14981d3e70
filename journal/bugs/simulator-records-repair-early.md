# The simulator took another task for the metadata write of a repair

**Symptom.** Seed 7009144 failed with `DIGEST_MATCHES_ORACLE`. Replica 2 detected an injected divergence, lost power, and
restarted from its diverged checkpoint.

**Cause.** The checker was wrong. It forbids a wrong digest once the Raft metadata records the repair, and took the next task of
the metadata executor for that write. The change feed's `events-incomplete` marker runs on the same executor and can come first.
The power loss fell between the two, so the repair was not yet recorded. As after a crash just before the detection, the
replica has its wrong state until the next digest.

**Fix.** `RaftEffects` reports the start and the end of each Raft metadata write to the `ReplicaObserver`. The checker counts a
repair as recorded when the first write that starts after it is durable, whatever that write contains. Other tasks of the executor
and retries on a full disk no longer matter. The replica's behaviour and stored bytes are unchanged.

Reading the disk state from the file was rejected: a replica that failed to record its repair would then pass.

**Test.** `RepairScenarioTests.repairSurvivesAPowerLossOnceItsOwnMetadataWriteIsDurable` cuts the power before and after that write.

**Not changed.** In this seed `checkpoint.diverged` was already on the disk, and a start does not read it to begin a repair. That
would narrow the interval before the record but not close it, and a marker that is created late would cause a needless repair.
