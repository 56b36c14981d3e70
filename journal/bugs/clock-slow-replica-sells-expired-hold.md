# A slow clock in a bare majority sold an expired hold

- **Symptom.** Three replicas were down for 30 s, and two returned, one with its clock 45 s slow. A hold was purchased 15 s after its expiry.
- **Cause.** `ClockCheck` ended by a timeout, and the leader then served at the lowest reading.
- **Fix.** It ends only with [an upper bound on the true time](../established-log-time.md). Until then requests are refused.
- **Tests.** `LogTimeTests.bareMajorityWhoseClocksDisagreeAfterAnOutageRefusesRequests`, `RandomClockTests` and `ClockScenarioTests`.
- **Cost.** A bare majority with a fast clock has the same readings, so it refuses too, where it used to sell at the right time.
