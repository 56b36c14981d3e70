# Log time ran fast while the leader's clock was slewed

**Found by** a model-run check of the fixes to log time, on real processes. Commit 8a3e90a has it too.

**How it showed.** A preloaded library slewed the leader's clocks at 8.3%, as chrony does by default. Log time ran 7.2% fast, and
was 2.8 s ahead after 40 s. Holds expired that much early.

**Cause.** Log time advances with the leader's monotonic clock, which slewing changes too, and was corrected by at most 1%.

**Fix.** `ClockDrift` bounds each peer's offset from the leader's monotonic clock, by the start of the round that a reading answers and
by its arrival. What leaves those bounds is drift, and log time follows the median once a second. Scaling by the rate of the readings alone
was rejected, because a growing network delay looks like slow clocks. The same script then measured 0.0%, and an error of 0.1 s.

**What remains.** In a bare majority, a slewed leader sends and receives exactly what a right leader beside slewed followers does. Silent
replicas therefore count as agreeing with the leader, so a slewed minority of followers never changes the rate.
A round trip above 1 s also gives no measurement.

**Test.** `LogTimeTests.slewedLeaderChangesTheRateByAtMostOnePercent` fails without the fix. Two further tests cover slewed followers and a
growing delay, and `slewedLeaderOfABareMajorityChangesTheRateByAtMostOnePercent` is expected to fail.

**Cost.** No message or format changed. The time is not measured.
