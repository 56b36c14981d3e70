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

## The reserve left out the stamps

**How it showed.** The case failed once on a busy machine, at 1.04 times the limit. A pause of the client for 0.7 s brings it near that: 1.028, and
1.027 with 0.3.0. The burst after a pause takes the state to its limit, and the images keep that size. They and the indexes then took 0.904 of the limit, and the
lease its reserved quarter of the images, 0.124.

**Cause.** The stamps of lines, up to a twelfth of the images, fit only in what the indexes leave of their quarter. Here the indexes exceeded it, so the stamps and
the undo logs were given the same bytes. A late check was the first guess, but the undo logs were at most 6% above their bound when a lease ended, or 0.006 of the limit.

**Fix.** The reserve for undo logs excludes the stamps for which the indexes leave no room. Undo logs also grow by 4 KiB instead of 16: under an even load all 256
images added a block within 0.2 s, which was a tenth of this case's limit, and would have ended each lease at once under the smaller reserve.

With a pause of 2.5 s, in one run each, the peak was 1.035 with 0.3.0, 1.024 before this fix and 1.000 after it.

**Rejected.** Counting the stamps in the utilization. It would rise by up to 6%, and stop the sales of a nearly full cluster at its upgrade.

**Tests.** `MemoryMonitorTests.aFullStateWithItsStampsAndUndoLogsFitsTheLimit` and `ImageTests.anUndoLogGrowsByAtMostOnePage`.

**Cost.** A nearly full replica with large indexes guarantees a lease a sixth of its images instead of a quarter. Undo logs allocate four times as often; speed not measured.
