# A slewed leader of a bare majority expired holds early

- **Symptom.** With one of three replicas down and the leader's clock slewed by 10%, log time ran 10% fast.
- **Cause.** Silent replicas counted as agreeing with the leader's rate.
- **Fix.** [Only running clocks count](../established-log-time.md#the-rate).
- **Tests.** `LogTimeTests.slewedLeaderOfABareMajorityChangesTheRateByAtMostOnePercent` and `correctedMinorityOfABareMajorityShiftsLogTimeByAboutOneSecond`.
- **Cost.** Followers that are slewed away from the right time can now carry a bare majority's log time with them.
