# A seal could apply to the file of a refused metadata write

**Symptom.** Simulator seed 9856 failed with `NO_UNEXPLAINED_DAMAGE`. After a full disk and a power loss, a replica reported
`metadata-11` as damaged and distrusted its disk, although it had lost nothing that it had synced.

**Cause.** A write that a full disk refuses leaves its file. The retry replaces that file under the same name and creates the
seal, and one directory sync covered both. A power loss before that sync could keep the seal and lose the replacement, so
the first attempt's file became the current generation: damaged if it was incomplete, and changed if only its seal had been refused.

**Fix.** A retry syncs the directory before it creates the seal. A first attempt needs no such sync, since a seal without a file
is ignored, and a restarted process takes a new generation number. Stored bytes are unchanged.

| Rejected | Why |
|---|---|
| A new generation number for each attempt | Each refused attempt would leave a file to delete, on a disk that may lack inodes. |
| Sync before every seal | It adds a sync to every vote. |

**Test.** `DataDirectoryTests.powerLossDuringTheRetryOfARefusedWriteLeavesTheOldOrNewMetadataIntact`.
