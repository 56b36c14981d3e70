# A hold survived an outage when two of three replicas returned

**Found by.** A model-run test of recovery.

**How it showed.** Three replicas stopped for 20 s. Two returned, one with its clock an hour behind. A hold of 10 s was
purchased 15 s after its expiry.

**Cause.** That of [the same fault with five replicas](history-slow-clock-after-outage.md).

**Fix.** The same, with the same open case. The slow clock is behind the log, so it is the one wrong clock of three, and
the other decides.

**Test.** `LogTimeTests.bareMajorityWithOneWrongClockIncludesAnOutage`, with three replicas.

**Cost.** None beyond that of the other entry.
