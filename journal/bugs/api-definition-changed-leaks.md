# Replacing definitions rejected searches and sales

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** While 64 departures were replaced one by one, 5% of the searches got `definition-changed`, and a few holds
kept that as their stored result.

**Cause:** A request had five attempts for all its departures, each attempt read all definitions again, and `PendingRequest`
stored whatever came last.

**Fix:** Attempts are counted for each departure, and from the third on only the replaced definitions are read. If one
departure still changes in every attempt, the request fails as overloaded, and neither `DEFINITION_CHANGED` nor
`STALE_REFERENCE` is stored. One that an earlier release stored has a message, by which it is recognized and returned.

**Test:** `ConcurrentChangeTests.eachDepartureMayBeReplacedDuringOneRequest` and
`endlessReplacementIsAFailureAndNotAStoredRejection`.

**Cost:** A request can take more attempts during an import; not measured.
