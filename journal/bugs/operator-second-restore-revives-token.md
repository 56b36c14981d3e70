# A second `restore --keep-credentials` revived a revoked token

**Found by.** A model-run test.

**Symptom.** Only the original directory was accepted, which lacked the revocations of the first restored cluster.

**Cause.** The directory had to have the backup's cluster id, which every restore changes.

**Fix.** A restored directory lists its `ancestors`; for one of 0.3.0, the CA's subject names the first. The adopted directory gets `successor.txt`,
and `ClusterLock` then refuses it for every command. The mark is written after the states and before the settings, so a failed restore leaves the
directory usable and no replica can start without it.

**Test.** `KeptCredentialsTests.secondRestoreTakesTheCredentialsOfTheFirstAndRefusesTheOriginal`.

**Cost.** The former directory must be writable. A copy of it that was taken earlier has no mark.
