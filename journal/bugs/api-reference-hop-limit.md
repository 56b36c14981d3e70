# A reference stopped working after 1,025 exchanges

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** The first reference of a booking that had moved that often got `stale-reference`.

**Cause:** `BookingFinder` ended after 1,024 hops, although a chain has one for each departure that the booking has left.

**Fix:** It follows forwards for as long as the version rises. Only hops without a later version are limited, and that limit
is a retryable failure.

**Test:** `NamedExchangeTests.theFirstReferenceLeadsThroughAnyNumberOfExchanges`.

**Cost:** As before, each hop of a command is a log entry.
