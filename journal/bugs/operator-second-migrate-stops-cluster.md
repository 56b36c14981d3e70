# A second `migrate` stopped the cluster

**Found by.** A model-run test.

**Symptom.** The former leader of 0.1, converted after its followers, was elected and committed an entry of 0.1, which no replica can execute.

**Cause.** Two paths copy a converted checkpoint, and only one of them reset the obsolete log after it.

**Fix.** Both call `ClusterMigration.transferCheckpoint`. The dropped entries were never committed, since the first conversion merged the logs of a
majority.

**Other options.** A check at each start was not added: only `migrate` can leave such a log beside a converted checkpoint.

**Test.** `ClusterMigrationTests.omittedDirectoryDropsItsUncommittedEntries`.

**Cost.** None.
