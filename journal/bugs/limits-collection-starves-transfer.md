# On a tight disk, collection starved the transfer

**Found by** a model-run test: with 750 MB of state on 1.5 GB, a follower fetched no byte for 60 s while it wrote 1.6 GB. A review found the second cause in the simulator.

**Causes.**

1. Fetches waited for collection once a quarter of the headroom was left, but only the transfer's commit frees the log. The transfer's budget also subtracted the whole log, where it had been credited only a part.
2. Adopted log files were exempt from collection, because the log keeps them. After a skip it does not, so their links kept the space that the skip was to free.

**Fix.** Fetches wait only when they do not fit. `DiskBudget.getTransferBudget` credits no log. Adopted files are collected like others. The script completes after 12 s, with one skip and 304 MB written.

**Test.** `TightDiskScenarioTests`, over four seeds, of which three fail without the fix.

**Cost.** A tight receiver may copy details out of a file that its log still holds. The disk still has no single account: the feed can take what collection frees.
