# A stopped replica's last clock reading stepped log time

**Found by.** A model-run test of recovery.

**How it showed.** Three replicas. One follower's clock was two days ahead when it stopped. Later in the term the other
follower's clock was ahead for a second. Log time stepped two days and stayed there, which expired every hold.

**Cause.** `LogClock` kept each peer's last reading for the whole term, as a lower bound of the true time. That holds
only for a clock that was right. The readings of the election had the same flaw.

**Fix.** A step needs a majority that is ahead in a round which started after all of them had been seen ahead, so their
clocks were ahead at one moment. In an election, the pre-vote and the vote are the two observations. Old readings still
steer the slew, which is bounded at 1%.

An age limit for readings was rejected: it would still add up two clocks that are wrong within the limit, and on a
network slower than the limit nothing could step.

**Test.** `LogTimeTests.lastReadingOfAStoppedReplicaStepsNothing` and
`clocksThatAreWrongOneAfterAnotherDuringAnElectionStepNothing` fail without the fix.
`majorityThatJumpsAheadStepsLogTime` checks that real steps remain.

**Cost.** A step within a term comes one heartbeat and one round trip later.
