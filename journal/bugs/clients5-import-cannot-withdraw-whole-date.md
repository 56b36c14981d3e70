# An import could not withdraw the trains of a date that has none left

**Found by.** A model-run test.

**Symptom.** The import of only that date failed with "the feed has no departure", and the trains stayed on sale.

**Cause.** `GtfsImport` refused an empty range before the comparison with the cluster.

**Fix.** An empty range is accepted if the feed is valid in it, has trains of the imported route types on other dates, and the cluster has departures of it there. They need a decision like any withdrawal.

**Test.** `WithdrawalTests.withdrawsEveryDepartureOfADateWithoutTrains`.

**Cost.** None. `--dry-run` has no cluster, and still reports the empty range.
