# Under a disk quota, a replica refused cancellations or exited

**Found by.** A model-run test on real processes, with an emulated quota of a user and a real one of btrfs.

**Symptom.** Sales ran to the quota's last byte. Then no checkpoint fitted and every cancellation was refused. On btrfs a truncation failed, and the replica exited.

**Cause.** The free space came from `statvfs`, which omits those quotas, so no headroom was kept.

**Fix.** `DiskQuota` [learns the limit while a reserve is left](../disk-quotas.md). Truncations and deletions [wait for space](core2-sync-enospc-stops-replicas.md).

**Test.** `DiskQuotaTests`, `RetryingFileTests.refusedTruncationIsRepeated`.

**Cost.** Up to 320 MiB of allocated, unwritten disk for each replica; on a tmpfs that is memory.
