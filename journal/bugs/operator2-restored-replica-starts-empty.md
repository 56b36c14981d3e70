# A restored directory without its checkpoint started as an intact, empty replica

**Found by.** A model-run test.

**Symptom.** After an incomplete copy, it voted, answered 404 for a booking of the backup, and sold its seat again.

**Cause.** `restore` left the log of a new cluster, which starts at index 1, so nothing showed that a checkpoint must exist.

**Fix.** `restore` resets the log to the backup's index and term, as `migrate` does.

**Test.** `ArchiveTests.aRestoredDirectoryThatLosesItsCheckpointIsDamaged`.

**Cost.** None.
