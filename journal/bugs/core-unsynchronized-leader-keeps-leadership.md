# A leader without established log time never handed over

- **Found by** a model-run test.
- **Symptom.** After a restart of five replicas, the leader had a fast clock and no link to two others. Nothing sold for 45 s, although four correct clocks reached each other.
- **Cause.** The leader waited without a timeout for clocks that only it could not reach, and its heartbeats kept its followers from voting.
- **Fix.** After 2 s of refusing while a voter is disconnected, it hands over to a random follower. The delay doubles up to 16 s. Handing over for a voter that is connected but silent failed two tests of `LogTimeTests`: each new term cost a slow disk further metadata writes, so it never answered.
- **Test.** `ClockStepTests.leaderThatReachesTooFewCorrectClocksHandsOver`.
- **Cost.** A bare majority that rightly refuses requests changes its leader meanwhile.
