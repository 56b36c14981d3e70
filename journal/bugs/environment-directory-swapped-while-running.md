# A directory that was swapped beneath a running replica was trusted

**Found by** a model-run test of the environment. It renamed a copy into the place of a running follower's data directory,
or mounted a volume over it. After a restart the follower counted as intact, and 20 of 20 acknowledged sales were lost.

**Cause.** The log is written through descriptors, so it stayed in the former directory. `metadata` is created by path, so
the other directory received a fresh file with a valid inode, seal and counter. That file vouched for a log that it had
never been written beside.

**Fix.** `GuardedFileSystem` records the directory's device and inode when it is locked, and compares them before every
operation on a name and after every creation. A mismatch fails the metadata write, which stops the replica. The lock keeps
the inode open, so its number cannot be reused. Resolving names against a descriptor was the alternative, but the JDK has
no direct I/O relative to one, and the replica would have to stop anyway: its next start would use the other directory.

The same mixture can be made while a replica is stopped, by restoring only its log files. So `metadata` now records the
commit index that the log durably held, and a start treats a shorter log as damage. The last index would be more exact,
but a truncation legitimately lowers it. A log that lacks only what followed the last metadata write, about 200 ms, still
passes, like a block-level rollback.

**Tests.** `GuardedFileSystemTests.metadataIsNotWrittenToAnotherDirectoryAtThePath` and
`ReplicaStorageTests.logThatIsOlderThanTheMetadataIsDamage`.

**Cost.** `metadata` has version 2, and version 1 stays readable. Each operation on a name has one or two more `stat` calls;
their time was not measured.
