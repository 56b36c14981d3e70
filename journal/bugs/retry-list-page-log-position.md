# A page of the list of departures is not read at one log position (open)

**Found by:** a model-run test of retries.

**How it showed:** While a writer kept at most one of eight departures open, 3 to 8% of the pages of `GET /v1/departures`
showed two.

**Cause:** One read covers at most 32 partitions and 1,024 departures, and `DepartureLister` joins reads until a page is
full.

**Fix:** None; two designs were considered and not built. A filtered page can span the whole state, so one read would hold up
every partition for an unbounded time, unless the engine kept a snapshot for the reader. Reading twice and comparing proves
nothing, because rows have no version and a departure can open and close in between. Each row is linearizable, and an
import's commands check the state that it listed. The manual now says so.

**Test:** `ConcurrentChangeTests.aPageOfDeparturesIsReadAtOneLogPosition`, which is expected to fail.

**Cost:** None.
