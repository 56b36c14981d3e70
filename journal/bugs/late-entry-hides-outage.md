# An entry that arrived late made log time omit an outage

**Found by.** An independent model-run check of [the fix for slow clocks](history-slow-clock-after-outage.md).

**How it showed.** One of three replicas was paused when the other two were killed. It resumed 30 s later, and one of the
others returned with its clock an hour behind. A hold was purchased 16 s after its expiry.

**Cause.** A replica that has known a leader measures a leaderless interval from the arrival of its last entry. The paused
replica read that entry from its socket after the outage. Entries that a replica pulls from a peer, or gets with a refused
vote, are late in the same way.

**Fix.** The replica keeps measuring from an earlier entry while the last one's log time has advanced by less than 98% of
the time between their arrivals. A leader's clock runs at 99% or more, so it cannot cause that. The result is still the time
of some entry plus time that has really passed, so it is never ahead. A log that is truncated below that entry starts anew.

**Test.** `LogTimeTests.entryThatArrivesLateDoesNotHideALeaderlessInterval` fails without the fix.

**Cost.** None.
