# A rejoining replica with hung syncs filled its sources' disks

**Found by.** A model-run test of storage.

**How it showed.** The syncs of a transferring replica hung. Its two sources stopped collecting garbage, reached 722 MiB
of details files for 51 MiB of state, and refused all sales with `DISK_FULL`.

**Cause.** A transfer released its leases only when it began to commit, which waited for the hung save of its progress.
Meanwhile it renewed them with no timeout, and a leased snapshot blocks every later collection. A transfer that was
merely very slow did the same.

**Fix.** The transfer releases its leases as soon as it has every byte and the digests agree, and commits when the save
returns. Until then its stall timeout applies.

A source also protects itself: it ends a lease that blocks a collection once its disk is within two checkpoint intervals
of full. Ending every lease on a short disk was rejected, because a small disk is short for long periods, and a lease
that blocks nothing costs it nothing. So was a timeout for fetches at the source, because the receiver may be fetching
from the others.

**Test.** `LeaseTests.peerWhoseSyncsHangLosesItsLeasesAndCompletesLater` and
`SlowTransferScenarioTests.sourcesCollectTheirGarbageBeforeTheirDisksAreFull` fail without the fix.
`LeaseTests.transferThatProgressesKeepsItsLeases` guards the other side.

On real processes with disks of 1,000 MiB, a replica took 3 s for each write of details. Each source ended its lease twice,
all 10,000 replacements of bookings succeeded, and the replica completed once its disk was fast again.

**Cost.** A slow transfer from nearly full disks starts again at a newer snapshot, as often as once for each checkpoint,
and keeps its saved progress.
