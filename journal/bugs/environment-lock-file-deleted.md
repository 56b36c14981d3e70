# Without the lock file, a second start damaged the running replica's log

**Found by** a model-run test of the environment, which deleted `lock` and started the replica again. The second process
erased the first one's latest log write as torn, and only then failed on its port.

**Cause.** The lock belonged to the file's inode, and the second process created a new one.

**Fix.** `DirectoryFlock` also locks the directory's own inode, which cannot be deleted while it has files. The JDK's
locks need a descriptor that is open for writing, which a directory cannot have, so it calls `flock` in the C library.
The file is still locked, for earlier releases and for file systems such as NFS that refuse the call. Binding the ports
first would not have sufficed, since the second process may be given other ports.

**Test.** `GuardedFileSystemTests.directoryStaysLockedWithoutItsLockFile`.

**Cost.** A start links two native functions; the time was not measured.
