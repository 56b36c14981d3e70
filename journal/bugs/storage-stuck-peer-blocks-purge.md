# One stuck rejoining replica stopped the purge on all others

**Found by.** A model-run test of storage.

**How it showed.** A replica hung in the commit of a transfer. After three purge intervals, both healthy replicas still
had erased details in their logs.

**Cause.** Every status request renewed the lease on the log, whether or not its sender progressed, and a leased log
file is kept even when a purge has expired it. Such a lease also deferred checkpoints and the freeing of deleted files.
A replica that planned for ever, or probed without a leader, held one too.

**Fix.** The source lets a lease on the log lapse after 20 s in which the needed index has not advanced and the peer has
held no snapshot. It resumes when either changes. The commit itself has no timeout, because it may still replace the
checkpoint.

A transfer that progresses can outlast the hour that a purge may take. So a purge that has run for 30 checkpoint
intervals, by default 30 minutes, ignores the leases on the log, and ends the snapshot leases that block its
collections.

**Test.** `LeaseTests.peerWhoseSyncsHangLosesItsLeasesAndCompletesLater` and
`SlowTransferScenarioTests.overduePurgeEndsTheLeases` fail without the fix.

**Cost.** A replica that stalls for over 20 s can rely only on the ordinary log retention, and may need a second
transfer. An overdue purge restarts a slow transfer up to once for each of its collections.
