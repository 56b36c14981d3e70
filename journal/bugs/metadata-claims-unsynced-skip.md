# The metadata claimed a skip that was not durable yet

**Found by.** The simulator, as `NO_UNEXPLAINED_DAMAGE` in seed 938 of a build with the changed election timers.

**How it showed.** A replica took its intact disk for damaged at a start. Such a replica does not vote until it has caught
up, so this cost availability and no data.

**Cause.** Each metadata write records a commit index that the stored log must reach at the next start. A skip raises the
commit index and the synced index in memory at once. `Raft.getStoredCommitIndex` returned the skip point as soon as the log's
write had been issued, and the metadata is written on another thread. A crash between the two writes left a log that ended
below the recorded index.

**Fix.** The method returns 0 until the skip is durable.

**Test.** `SkipTests.storedCommitIndexCoversASkipOnlyOnceItIsDurable` fails without the fix.

**Cost.** Metadata that is written during a skip cannot expose a log that loses its end before the next metadata write.
