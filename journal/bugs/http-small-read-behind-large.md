# A small HTTP read waits behind large ones

- **Found by** a model-run review of the project's own records.
- **Symptom.** After a burst of searches of 64 large departures each, a small read got 503, and another had no answer in 15 s. Commands are not affected.
- **Cause.** `ReadThreads` starts 256 reads on each thread in order of arrival, and a read's cost is known only from its result; see [the HTTP API](../http-api.md).
- **Open.** No fix was tried. It needs separate queues by estimated cost, and load tests of their limits.
- **Test.** `HttpServerTests.startsASmallReadDuringABurstOfLargeOnes`, expected to fail.
