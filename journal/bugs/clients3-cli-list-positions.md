# The command line listed a state that never existed

**Found by:** a model-run test of retries, on real processes.

**How it showed:** `cinnabar departures` showed several of 12 departures as open, although at most one ever was.

**Cause:** Only HTTP [read a page's rows again](retry-list-page-log-position.md) at one log position.

**Fix:** `DepartureLister.rereadRows` does so, and the command line calls it. One read covers 64 departures, so the client sends several
in one frame, which a replica executes at one position. A latency probe never splits that frame, and one skipped read repeats all of it.

**Open:** A list of over 4,096 rows still joins several positions. A frame's results are bounded, so that no reader can exhaust a replica's heap or
hold up every partition; any limit leaves longer lists, and only a leased snapshot for each reader would remove it. Refusing such a list would break
`cinnabar departures` on every national timetable. `listAll` does not reread by itself, because imports need the definitions of retired departures, which a reread lacks.

**Test:** `ConcurrentChangeTests.aLongListOfDeparturesIsReadAtOneLogPosition` and `aListAtTheLimitIsReadAtOneLogPosition`; in `RouterTests`, the three tests
of indivisible batches. `aListBeyondTheLimitIsReadAtOneLogPosition` is expected to fail.

**Cost:** One more read; not measured.
