# A disk without a free inode stored no vote

**Found by.** A model that read the manual's known limits.

**Symptom.** In the simulator, followers without a free inode elected no leader, and a replica finished no start. A disk without a free block could not store the version of `upgrade finalize`.

**Cause.** Each generation of the metadata is a new file with a new seal, and `identity` and `members` are replaced by new files.

**Fix.** `SpareFiles` keeps up to four obsolete metadata files instead of deleting them. When the disk refuses a new file, one is renamed and overwritten, which needs no inode and no block.
The predecessor then becomes a spare, so this [can go on without limit](fixes2-member-writes-use-up-spare-files.md). A restore is still recognized: a restored generation's name no longer exists, so it gets another inode than it records.

**Other option.** Deleting an empty file to free its inode loses the race against the program that took the others.

**Left.** Sales and checkpoints need new files, so they stop, and cancellations stop once the log's files are used up. If another program takes a large disk's last bytes once,
the [reserve](../disk-quotas.md) is left for them; one that keeps writing takes that too. A copy-on-write file system needs space to overwrite, and so does metadata that outgrows its spare's last block.

**Tests.** `SpareFilesTests`; `FullDiskScenarioTests.followersWithoutAFreeInodeElectALeader` and `replicasWithoutAFreeInodeRestartAndElectALeader`.

**Cost.** Four small files, and up to eight `stat` calls for each write of the metadata.
