# The order of `--discard-gap` can lose sales that the remaining disks hold

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** One replica had a gap, and a forced one a damaged entry after that gap. The manual's order kept 720 of 732 sales, and the opposite order all. With two
damaged forced logs it was 50 of 100.

**Cause:** A forced log hides the entries before its damage, so it cannot close the other's gap. Discarding that gap then drops the only intact copy of the damaged entry.

**Open:** No fix has been attempted. The log could serve both of its ranges, or `--discard-gap` could report the index to which it would return, so that the highest goes first.
The manual names the order, but the operator must find the indexes in the replicas' output.

**Test:** `ReplicaStorageTests.forcedLogServesTheEntriesBeforeItsDamage` shows the cause, and is expected to fail.
