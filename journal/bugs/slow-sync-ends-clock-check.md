# A slow disk beside a slow clock let expired holds sell after an outage

- **Found by** a model-run test of log time.
- **Symptom.** Three replicas returned after 13 s. One clock was 30 s slow, and another replica's syncs took 600 ms. Holds sold 8 s after their expiry.
- **Cause.** The deciding reading comes only once its replica has stored the new term, and `ClockCheck` waited about 200 ms for it.
- **Fix.** It waits up to 5 s for a replica that is connected. One that is killed, or has never connected, delays it no more than before.
- **Limit.** A replica that is silent for longer counts as down, because it must not stop the majority. That leaves a bare majority with a slow clock, which no rule can decide.
- **Tests.** `LogTimeTests.firstCommandAfterAnOutageWaitsForTheClockOfASlowDisk`; `firstCommandAfterAnOutageHasTheCurrentTimeBesideASlowClockAndAHungDisk` is expected to fail.
- **Cost.** If a wrong clock splits a bare majority beside a paused or cut-off replica, a new leader sells 5 s later instead of 0.2 s.
