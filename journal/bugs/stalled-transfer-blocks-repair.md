# A peer's stalled transfer blocked the repair of damaged details

**Found by** a model-run test of the core, on real processes.

**Symptom.** A replica with one flipped bit in its details stayed incomplete for over 240 s beside intact peers, while another replica's disk hung during a transfer.
With a cut link, a transfer waited for the damaged record of its only source, and that source waited for the transfer. Sales continued.

**Cause.** Every lease paused the repair's timeout, and a stalled transfer takes a new lease every 20 s with no interval.

**Fix.** Once a lease has replaced an idle one, the leases pause it only for 5 s after one was opened or a fetch was served. A refused fetch does not count. Bounding the total
pause was rejected, because that would interrupt every long transfer.

**A wrong first attempt** applied this to the first lease too. A model-run check showed that at 150 kB/s, where the queued responses take longer than 5 s, the source ended
a progressing transfer three times.

**Test.** `DiskScenarioTests.stalledTransferOfAPeerDoesNotBlockTheRepairOfDetails` fails without the fix.

**Cost.** The repair waits about 25 s for a stalled peer. After a stall, a damaged source may end a transfer that fetches from it less often than every 5 s.

**Elsewhere.** By the code, the same leases deferred the comparison of every byte without limit. It now runs every 10 minutes during a recovery:
`MarkerSchedulerTests.endlessRecoveryOfAPeerDefersADigestByAtMostTenMinutes`.

**Open.** A restart of the receiver looks like a stall. At 150 kB/s with `--route transfer`, a damaged source then ended the next transfer three times, which
was incomplete after 200 s and takes 155 s at `b7106cc5`. That has no test. The fix stays, because the repair's backoff grows, while the former wait had no end.
