# A full disk stopped the replica if a sync reported it

**Found by.** A model-run test, with a preloaded library that fails `fdatasync` with `ENOSPC`, as NFS and thin volumes can. No such file system was run.

**Symptom.** The replica exited, and so did its restart.

**Cause.** Every failed sync was fatal, because the kernel may drop the data and report success the next time.

**Fix.** `RetryingFile` knows each file's writes since its last sync. After a refusal it waits, writes them again, and syncs. It has a copy of a write that went through the page cache.
Of a direct write it has a checksum, and reads the bytes back; if they differ, the process stops as before. Truncations, deletions and syncs of the directory wait too.

**Other option.** Throwing `DiskFullException` from the sync needs a rule in every caller, and two of them would lose data. The log's writer would keep appending to one file while the next one's
header may be on the disk. And the state refers to details and events that are written, but not synced.

**Test.** `RetryingFileTests`.

**Cost.** A CRC32C of each direct write, and a copy of each buffered one until its sync. The effect on throughput was not measured. While a sync waits, the replica is one with a hung disk.
