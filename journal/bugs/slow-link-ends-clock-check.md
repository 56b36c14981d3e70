# A slow link beside a slow clock let expired holds sell after an outage

**Found by:** a model-run test of the core, on real processes.

**How it showed:** Three replicas returned after 24 s. One clock was 30 s slow, and another replica had a round trip of 0.8 s. Holds were
purchased 8 s after their expiry.

**Cause:** A step needs two readings of the deciding replica. `ClockCheck` waited 5 s for the first, but only 500 ms for the second.

**Fix:** The second also gets 5 s while the majority that is ahead is connected.

**Test:** `LogTimeTests.firstCommandAfterAnOutageWaitsForBothReadingsOnASlowLink`.

**Cost:** If the deciding replica pauses between its two readings, commands wait 5 s instead of 0.5 s
(`fastFollowerThatPausesBeforeItConfirmsAJumpDelaysCommandsForFiveSeconds`).
