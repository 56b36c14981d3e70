# A running replica did not notice deleted files

**Found by** a model-run test of the environment. It deleted the checkpoint's or the log's files on three running replicas.
Every check passed, new checkpoints listed the missing files, and after a restart no replica served.

**Cause.** Reads and writes went through open descriptors, and only a start compared names with the directory.

**Fix.** Stopping, or repairing from peers, would be wrong: a cleanup job runs on every machine, and the descriptors are
then the last references to the data. So `GuardedFileSystem` keeps every file in use open, including data files that
nothing has read yet, the manifest, `identity` and `members`. Four times a second, and before each manifest, it checks that
each name leads to its inode. If not, it copies the content to a new file, syncs and renames that, and moves all handles
to it under a lock. The log and the checkpoint need no code for this. Files that the replica never opened are not
guarded, so an operator can still delete a file that reserves space.

A crash between the deletion and the copy leaves a missing file, which the next start reports as damage.

**Tests.** `GuardedFileSystemTests`, and `DeletedFilesTests` with a whole server.

**Cost.** Each I/O takes an uncontended read lock, each file in use costs four `stat` calls a second, and data files are open
from the start instead of from their first read. I/O on a file waits while it is copied. None of this was measured.
