# An unwitnessed block-level rollback can lose acknowledged sales

**Found by.** The design of the restart rules, and their Spin model (`UNDECIDABLE_CASE`).

**How it showed.** Five replicas, of which A, B and C acknowledge a sale while D and E are cut off. A and B stop, and
C's volume is restored to a snapshot from just before the sale. C, D and E elect a leader without it. With three
replicas, two faults suffice.

**Cause.** A block-level image is identical to the disk as it once was, and neither D nor E has witnessed a later
counter of C.

**Fix.** None is possible. C, D and E have the same disks and receive the same messages as in a run where A and B
stopped, and C crashed, before the sale. There they are an intact majority that must sell, so they sell here too. Only
waiting for more than a majority after each restart, or a counter outside the disk, would separate the runs. Erase a
disk instead of restoring an image of it.

**Test.** `RestartTests.unwitnessedRollbackLosesNoEntryWhileItsOtherHoldersAreDown`, which is expected to fail.

**Cost.** None; the bug is open.
