# One slow clock made log time omit an outage

**Found by.** A model-run check of clients' histories, with five replicas.

**How it showed.** All replicas were down for 50 s, and three returned, one with its clock an hour behind. An expired
hold was purchased and a train that had left was sold. When a fourth returned, log time stepped and expired a new hold
early.

**Cause.** A new leader took the time that a majority of all clocks had reached. Absent replicas read 0, so in a bare
majority the slowest clock decided.

**Fix.** Two other kinds of evidence now count. The leader's monotonic clock bounds the time since its last entry
arrived, which covers any leaderless interval that its process lived through. And a clock that is over a minute behind
the log's last entry is wrong, since log time never passes the right clocks. With k such clocks among a majority of f +
1, at most f - k of the other f + 1 - k are wrong, so the lowest of those is not ahead. A process that has known no
leader starts from it.

**Still open.** A clock that is behind the true time but not behind the log is undecidable. Let the log end at 0 s, and
three of five replicas read 10, 50 and 50 s. Either the outage took 50 s and one clock is slow, or it took 10 s and two
are fast. Both have a wrong minority. The leader takes 10 s, because a step cannot be undone and destroys holds and
departures. Refusing to sell would break the promise that a majority suffices. It logs a warning, and the new metric
`cinnabar_clock_offset_seconds` raises `CinnabarClockOffset`.

**Test.** `LogTimeTests.bareMajorityWithOneWrongClockIncludesAnOutage` and
`slowClockDoesNotHideALeaderlessIntervalFromARunningReplica` fail without the fix.
`bareMajorityWithASlowClockThatIsNotBehindTheLogIncludesAnOutage` shows the open case, and is expected to fail.

**Cost.** The rule relies on the assumption that only a minority is wrong, now and earlier. If a majority once pushed
log time ahead, right clocks look wrong. After an outage, one clock that is still further ahead can then step it in a
bare majority.
