# Recording the AOT cache took minutes on a busy machine

**Found by:** the full test suite on a machine with a load average near 100.

**How it showed:** The first `format` took eight minutes, and once failed to record, so four tests on real processes timed out.

**Cause:** The training run offers 2,500 commands/s for each core that the JVM sees. If other programs take those cores, a rejoining replica
executes barely faster than that, or slower.

**Fix:** The load halves for every 3 s that a rejoin lasts. On two busy cores of a JVM that was told of 32, `format` had not ended after
240 s; it now took 46 s (one run each).

**Test:** `TrainingRunTests.loadFallsOnlyWhileARejoinIsSlow`.

**Cost:** None on an idle machine, where each of these rejoins takes under 3 s.
