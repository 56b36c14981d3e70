# A page of the list of departures was not read at one log position

**Found by:** a model-run test of retries.

**How it showed:** While a writer kept at most one of eight departures open, 3 to 8% of the pages of `GET /v1/departures`
showed two.

**Cause:** One read covers at most 32 partitions and 1,024 departures, and `DepartureLister` joins reads until a page is
full.

**Fix:** The joined reads now only find a page's departures. The endpoint reads those again with `GetSummaries`, all in one batch, which the
engine executes at one position. One read over the whole state was rejected, since any reader could hold up every partition with it. Reading
twice and comparing proves nothing, because a departure can open and close in between.

A departure that is loaded during the call can still be missing, as it can between two pages. HTTP and Java share `DepartureLister.listPage`;
[longer lists](clients3-cli-list-positions.md) have a limit.

**Test:** `DepartureListTests.aPageShowsTheStateOfItsLastBatchOfReads` is deterministic, `theRowsOfAPageAreFromOneLogPosition` races a writer over HTTP,
and `ModelAgreementTests` covers the new read. For Java, `ConcurrentChangeTests.aShortPageOfDeparturesIsReadAtOneLogPosition` and
`aLongPageOfDeparturesIsReadAtOneLogPosition`.

**Cost:** One more round of reads for each page; not measured.
