# The scrubber did not notice a deleted file of details

**Found by** a model-run test of durability: 690 s after the deletion a single replica had counted no repair, and its next
start found the checkpoint unusable.

**Cause.** The scrubber read the unlinked inode through the open descriptor, and its checksums were right.

**Fix, tests and cost.** Those of [deleted files](environment-deleted-files-undetected.md). The file is written again within
a second, so a single replica keeps its details too.
