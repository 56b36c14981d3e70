# An entry that arrived late made log time omit an outage

**Found by.** An independent model-run check of [the fix for slow clocks](history-slow-clock-after-outage.md).

**How it showed.** One of three replicas was paused when the other two were killed. It resumed 30 s later, and one of the
others returned with its clock an hour behind. A hold was purchased 16 s after its expiry.

**Cause.** A replica that has known a leader measures a leaderless interval from the arrival of its last entry. The paused
replica read that entry from its socket after the outage. Entries that a replica pulls from a peer, or gets with a refused
vote, are late in the same way.

**Fix.** The replica adds how late the last entry was: the time between arrivals, less the advance of log time. The first
version of this [trusted a fast clock for too long](fast-follower-steps-log-time.md). A truncated log starts anew.

**Test.** `LogTimeTests.entryThatArrivesLateDoesNotHideALeaderlessInterval` fails without the fix.

**Cost.** None.
