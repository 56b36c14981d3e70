# A slow transfer took its sources beyond their memory limit

**Found by.** A model-run test of durability.

**How it showed.** With the state at 95% of `state-memory-bytes`, the sources of a slow transfer allocated up to 1.43
times that limit.

**Cause.** The limit reserves a quarter of the images for undo logs, but a lease could retain half of them, and always 2
GiB. Two smaller mistakes were beside it: exceeding the bound ended all leases, although ending the oldest may free
enough, and the bound left out the images' free blocks, which a transfer sends too.

**Fix.** Undo logs get what the state leaves of the limit, and at least their reserved quarter, so that a full replica
can still serve a transfer. Beyond that the oldest lease ends, and the next check waits until its memory is freed. The
general bound counts the images' allocated bytes.

**Test.** `LeaseTests.undoLimitEndsOnlyTheOldestLease` and
`MemoryMonitorTests.undoLogsGetTheRestOfTheLimitButAtLeastTheirReserve`. The original case now peaks at 1.00 to 1.01 times the
limit.

**Cost.** Near the memory limit, a slow transfer under load starts again more often. The undo logs of a checkpoint or a
digest count toward the bound, but are never ended by it.
