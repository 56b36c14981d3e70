# No leader was elected at a round trip of 700 ms

**Found by.** A model-run test of recovery. The endless elections at a round trip above 1 s had been predicted from the
code.

**How it showed.** A cluster that sold at a round trip of 700 ms elected nobody after its leader was killed.

**Cause.** A pre-vote always timed out after 500 to 625 ms, and responses to an old ballot are discarded. Above 1 s, any
leader would also have stepped down, because its limit for a round was fixed.

**Fix.** A pre-vote that no majority answers doubles the next one's timeout. That count is separate from [the backoff of
elections](recovery-slow-sync-election.md), because it also rises while a majority is down, and must not lengthen the
grace period when that returns.

A leader's limit for a round starts at the backed-off value, and then is three times the fastest round of its term, and
at least 1 s (`QuorumTimer`). Resetting it at the first commit would have deposed each leader again. A leader whose link
becomes congested still steps down.

**Test.** `LivenessTests.leaderIsReplacedAndStaysAtALongRoundTrip` fails without the fix. In simulated time a failover
takes 4.3 s at 700 ms, 10 s at 1.2 s and 24 s at 2.5 s. `failoverIsFastAgainAfterSlowElections` checks the reset.

**Cost.** A leader that was elected over a slow link stays, even if another replica has a faster one. The backoff ends
at 16 times, so round trips of many seconds still elect nobody.

**On real processes.** Three replicas sold again 5.3 s after the kill at 700 ms, and 12.3 s after it at 1.2 s. At 1.2 s the
term stayed the same for the 15 s before the kill. Each is one run on a loaded machine.
