# Each restart on a full disk used up a spare file

**Found by.** A model-run test of [the spare files](no-free-inode.md) on a tmpfs, beside a program that took each freed inode or block.

**Symptom.** At its second or third start a replica had no spare left and stored no vote. After four to six restarts the cluster had no leader.

**Cause.** Each start writes `members`. Renaming a spare over it freed the predecessor for the other program. A retry also deleted the file that the failed attempt had made of a spare.

**Fix.** The two names are exchanged with `RENAME_EXCHANGE`, and the predecessor becomes a spare. So does the file of an interrupted attempt. A file system without that call, such as NFS, still renames.

**Other options.** A hard link to the predecessor counts as an inode on a tmpfs. Overwriting `members` in place is atomic only while it fits into one sector.

**Test.** `SpareFilesTests.writesOfTheMembersUseUpNoSpareAndSurviveAPowerLoss`.

**Cost.** One more `stat` for each write of the metadata.
