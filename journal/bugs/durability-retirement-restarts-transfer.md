# Idle sources deleted details that an open transfer needed

**Found by.** A model-run test of durability.

**How it showed.** A departure retired during a slow transfer, with no command after the snapshot. Both sources deleted
its details while they held the lease, so the transfer stalled for 20 s and started again. Nothing was lost.

**Cause.** A collection waited for the reads and snapshots at earlier positions. A sweep releases details without
advancing the position, so the older snapshot did not count as earlier.

**Fix.** The engine also reports the log index of its oldest open read or snapshot, and a collection waits for those
below its own index.

**Test.** `SlowTransferScenarioTests.retirementOnAnIdleClusterKeepsTheDetailsOfALeasedSnapshot` fails without the fix.

**Cost.** On an idle cluster too, a lease now delays garbage collection.
