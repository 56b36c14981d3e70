# The order of `--discard-gap` lost sales that the remaining disks held

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** One replica had a gap, and a forced one a damaged entry after that gap. The manual's order kept 720 of 732 sales, and the opposite order all. With two
damaged forced logs it was 50 of 100.

**Cause:** A forced log hides the entries before its damage, so it cannot close the other's gap. Discarding that gap then drops the only intact copy of the damaged entry.

**Fix:** Without `--accept-data-loss`, `--discard-gap` reports the index to which the replica would return, the state that its log needs, and its last index.
The procedure discards on the replica whose remaining state leads furthest through the other logs.

**A wrong first attempt** reported only the first index, and discarded the highest. A model-run check showed that coverage is transitive: with three damaged logs,
that order kept 80 of 100 sales, and another all.

**Tests:** `DisasterRecoveryTests.discardedGapResumesSalesFromTheCheckpointOfTheOnlyRemainingDisk` fails without the report.
`ReplicaStorageTests.forcedLogKeepsBothSidesOfItsDamageUntilTheGapIsDiscarded` compares the reported indexes with the log that remains.

**Cost:** One more command on each replica, which reads a forced log up to twice.

**Open:** The entries that only the discarded log has after its damage are still lost, although the union of the disks may be complete. Keeping them needs a log with
several readable ranges, and a peer status that names them, which changes the peer protocol. That was not attempted.
`ReplicaStorageTests.forcedLogServesTheEntriesBeforeItsDamage` is expected to fail.
