# An unreadable sector of an obsolete log file ended every process

**Found by** a model-run test of storage.

**Symptom.** With one sector below the checkpoint returning EIO, the replica exited after 5 of 5 starts, when its scrub got there.

**Cause.** `LogFile.read` passed the error on as a plain `StorageException`, which the scrub, the replay and the server of log
entries do not catch.

**Fix.** A read that fails twice throws `UnreadableFileException`, which all of these handle. The file is deleted once a
checkpoint is above it. It is not marked as damaged, because the writer would then skip the repair of a torn tail. A start
never takes the error for the end of the log, and drops a file with an unreadable header only if the checkpoint has its entries.

**Test.** `ReadErrorScenarioTests.unreadableLogFileBelowTheCheckpointIsDeleted`.

**Cost.** A temporary error also drops the log up to that file, so a lagging peer may need a transfer instead of a replay.
