# A retailer's search timed out at its own rate limit

**Found by.** A model-run test.

**Symptom.** With `--rate 20` and 1,000 departures, `cinnabar trips` failed with `TIMEOUT` on an idle replica.

**Cause.** The client read 256 definitions at once, which took longer than the request timeout at that rate.

**Fix.** A batch starts at 4 reads, doubles up to 256 while it takes under a second, and halves above two.

**Options.** Many definitions in one read would also make it fast, but need a new operation, and this path for clusters of version 7.

**Test.** `ReadBatchSizeTests`.

**Cost.** Six more round trips for a large index. The first search still takes one request of the rate for each departure, so a retailer should keep its `TripSearch`, or search over HTTP.
