# One wrong clock in the first majority let commands run at an old log time

- **Found by** a model-run test of the core, and a model-run check of [the fix for suspensions](suspension-serves-old-log-time.md).
- **Symptom.** Just after a suspension or an outage of all machines, an expired hold was purchased or read as held, although a majority of right clocks ran. It took a leader whose clock was over 1 s fast, or a slow clock among the first majority to answer.
- **Cause.** The leader ignored jumps of a clock that was already ahead. It took the lowest reading of the first majority as a refutation, and at the start of a term it did not wait at all.
- **Fix.** One `ClockCheck` serves both a jump and a term whose election lacks a majority of readings that agree with log time. Commands and reads wait until a majority has answered afresh, and then while the readings that are ahead and the missing ones could form a majority. The timeout is 200 ms, or 500 ms while a majority is ahead, plus the first majority's latency. A replica that had been silent for an election timeout is not awaited. Checks that step nothing are limited to four at once and then one in 10 s. A backoff after the first refuted jump was rejected: it would miss a suspension that follows one correction of the clock.
- **Also.** The former wait had no timeout. If the leader's and a follower's clocks jumped and that follower stopped before the second round, the leader refused commands indefinitely.
- **Limit.** A right clock that answers after the timeout counts as down, which is the known case of a bare majority. A suspension is not awaited if it stops the leader's wall clock too, or while that clock's jumps exceed the rate limit. Detecting it there would cost a round before every command; `LogTimeTests.firstCommandAfterASuspensionThatStops...` is expected to fail.
- **Tests.** In `LogTimeTests`, `firstCommandAfterASuspension...`, `firstCommandAfterAnOutage...` and `fastFollowerThatStops...` fail without the fix. `leaderClockThatJumpsRepeatedly...` and `newLeaderWaitsForAKilledReplica...` bound its cost. Three older tests expected a new leader beside a wrong clock to accept a command at once. They now allow 220 ms, with unchanged bounds on log time.
- **Cost.** None with right clocks. With a wrong clock in a bare majority, a new leader serves about 200 ms later.
