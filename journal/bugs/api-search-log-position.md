# A search was not answered at one log position

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** A search showed a sale, but not the departure that had been loaded before that sale.

**Cause:** A range that did not resolve was answered from the earlier read of its definition, and left out of the query.

**Fix:** `AvailabilitySearch` keeps it in the query as a sellable range of the same departure, and repeats the attempt if
that shows another hash, or a departure that was absent. A departure without any sellable range yields no hash; there the
definition is read during the request, and only the rejection of its first leg is compared.

**Test:** `ConcurrentChangeTests.aSearchFindsWhatWasLoadedBeforeItsQuery`.

**Cost:** One more range in the query for each unresolved one; not measured.
