# After a step of log time, an idle client's repeat applied twice

**Found by:** a model-run test of the clients.

**How it showed:** The replicas' clocks stepped forward by 7 s while a client was idle. Its next result was kept for 3 s, and
a repeat after 5 s ran again.

**Cause:** The client extrapolated its last sample of log time without a bound, and derived the retention from it.

**Fix:** [The retention now counts from the deadline](retry-repeat-delayed-past-retention.md), so a low estimate cannot
shorten it. [A missed deadline is corrected](retry-returning-replica-log-time.md), and [an old estimate is
refreshed](client-log-clock-regression.md).

**Test:** `DeadlineTests.idleClientAsksForTheLogTimeAndCountsFromTheSubmission` and
`commandThatMissedAnOutdatedDeadlineIsSentWithACurrentOne`.

**Cost:** See those entries.
