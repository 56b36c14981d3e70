# The command line listed a state that never existed

**Found by:** a model-run test of retries, on real processes.

**How it showed:** `cinnabar departures` showed several of 12 departures as open, although at most one ever was.

**Cause:** Only HTTP [read a page's rows again](retry-list-page-log-position.md) at one log position.

**Fix:** `DepartureLister.rereadRows` does so with one read, and the command line calls it.

**Open:** One read covers 64 departures. A longer list needs an indivisible batch in the Java client, which was not attempted.

**Test:** `ConcurrentChangeTests.aShortListOfDeparturesIsReadAtOneLogPosition`. `aLongListOfDeparturesIsReadAtOneLogPosition` is expected to fail.

**Cost:** One more read; not measured.
