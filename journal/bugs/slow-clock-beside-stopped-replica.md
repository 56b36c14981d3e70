# A slow clock beside a stopped replica expired holds early when that replica returned

**Found by:** a model-run test of the core, on real processes.

**How it showed:** Of three replicas, one had a clock an hour slow, and one was down for 400 s. On its return log time stepped by 4 s, and
holds of 5 s expired after 2.1 s. A day of downtime would give 14 minutes.

**Cause:** The stopped replica's last reading counted as a clock that is behind. With the slow clock it made a majority, so log time lost 1% throughout.

**Fix:** A replica that has been silent for 5 s no longer counts as behind.

**Test:** `LogTimeTests.slowClockBesideSilentReplicasLeavesNoStepForTheirReturn`.

**Cost:** In a bare majority, log time slows only if all running clocks are behind it. So it keeps the drift of a fast leader until another replica
returns, and follows a slewed one in full, where it was 1% less.
