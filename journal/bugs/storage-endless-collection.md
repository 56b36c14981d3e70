# Every checkpoint rewrote live details after retirements

**Found by:** a model-run test of storage.

**How it showed:** Two of the three departures of large bookings were retired. Each idle checkpoint then copied all
details and freed nothing, and `state_bytes` was a third of their size.

**Cause:** A retirement reports its share of the details as garbage, although the other departures need all of them.
Nothing lowered an estimate: a recount only added to it, and a collection passed it to the run that it had just
verified.

**Fix:** A recount corrects an estimate in both directions. A collected run inherits only what was released after the
collection was planned. The sum of live bytes now changes by what a run's estimate really changed, so that it cannot
drift when an estimate saturates.

**Test:** `GarbageCollectionTests.estimateThatIsTooHighIsCorrected`.

**Cost:** After a correction, the last departure's retirement reports only its own share. The rest counts as live until
the next recount, and the purge removes it in any case. Not measured.
