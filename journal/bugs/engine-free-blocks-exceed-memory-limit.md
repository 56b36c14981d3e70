# Free blocks took memory that the limit did not count

- **Found by** a model-run test of the engine.
- **Symptom.** Twenty trains were hot one after another under a limit of 256 MiB. The state reached 725 MiB, also after a restart, and no command was refused.
- **Cause.** The limit, the disk reserve and the estimate of a transfer counted images without their free blocks. An image never shrinks, and checkpoints store all of it.
- **Fix.** The disk reserve, the estimate and the alert count whole images. When used and free blocks together reach the limit, a partition refuses growth if it has no
  free blocks of its own. A third of the limit is set aside in equal shares, and an image below its share is never refused for that reason. So the large partitions
  stop first, and they resume as their own results expire. Replicas send each other the pressure of each partition.
- **Rejected.**
  - Counting free blocks in the global limit makes `MEMORY_FULL` permanent for all partitions.
  - Returning free pages to the system: the results of a burst lie between the pages of its bookings, and one live block keeps a huge page of 2 MiB.
  - Shortening an image by the free blocks at its end, which would move no record. Walking the free lists showed that there are none. After 20 large departures of one partition were
    retired and their results had expired, 820 of 849 kB were free; with 1,000 sales on each, 2,201 of 2,398 kB. In both, the image's last line was in use.
- **Still open.** A free block never serves another partition, so capacity can stay unusable until `state-memory-bytes` is raised. That needs a compaction that moves
  records and rewrites their offsets, under open snapshots; it was not attempted. For the same reason, a state that is already above its limit does not shrink. Blocks
  above 1 KiB, such as definitions, can still extend an image that has only smaller free blocks.
- **Tests.** `CapacityLimitTests.freeBlocksOfSomePartitionsCountTowardsTheMemoryLimit`, `MemoryMonitorTests.freeBlocksRestrictOnlyTheLargeImagesThatHaveNoRoom`. For the open
  part, `CapacityLimitTests.freeBlocksOfOnePartitionServeAnother` is expected to fail.
- **Cost.** Hot trains get `MEMORY_FULL` where memory grew before, and `DISK_FULL` comes earlier by the size of the free blocks. The pressure message has 256 more
  bytes. Speed not measured.
- **Changed test.** With the true size in the reserve, a downloading replica no longer ran into a full disk in `DiskScenarioTests`, which requires that to happen. Those
  cases now also lose their remaining space during the second run.
