# The command line listed a state that never existed

**Found by:** a model-run test of retries, on real processes.

**How it showed:** `cinnabar departures` showed several of 12 departures as open, although at most one ever was.

**Cause:** Only HTTP [read a page's rows again](retry-list-page-log-position.md) at one log position.

**Fix:** `DepartureLister.rereadRows` does so, and the command line calls it. One read covers 64 departures, so the client sends several
in one frame, which a replica executes at one position. A latency probe never splits that frame, and one skipped read repeats all of it.

**Later:** That left lists of over 4,096 rows. [Snapshot scans](../snapshot-scans.md) replaced `rereadRows`.

**Test:** `ConcurrentChangeTests.aLongListOfDeparturesIsReadAtOneLogPosition` and `aListAtTheLimitIsReadAtOneLogPosition`; in `RouterTests`, the three tests
of indivisible batches.

**Cost:** One more read; not measured.
