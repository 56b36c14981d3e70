# A deletion that met a metadata write stopped the replica

**Found by** a model-run check of [the guard against deletions](environment-deleted-files-undetected.md). One of 100 runs of
`rm -rf data/*` under load stopped its replica, whose files were then gone. With deletions in a loop, a single replica lost
its purchase.

**Cause.** A metadata write examines and renames its file by name. If the file was deleted just before, the step failed, and
the exit closed the last descriptors of all other deleted files.

**Fix.** These steps first write a lost file again, and repeat up to 100 times while it is absent. The replica's own deletion
of a file no longer fails if another program was faster.

**Test.** `GuardedFileSystemTests.deletionBetweenTheStepsOfAMetadataWriteFailsNoStep`. `renameIsRepeatedIfItsFileIsDeletedAfterTheCheck` forces a repeat.

**Cost.** Two more `stat` calls for each metadata write; their time was not measured.
