# A small HTTP read waits behind large ones

- **Found by** a model-run review of the project's own records.
- **Symptom.** After a burst of searches of 64 large departures each, a small read got 503, and another had no answer in 15 s. Commands are not affected.
- **Cause.** `ReadThreads` started 256 reads on each thread in order of arrival, and a read's cost is known only from its result; see [the HTTP API](../http-api.md).
- **Fix.** Each route has its own queue. The route with the fewest started reads is next, and one that has none may exceed the limit by one.
- **Measured.** One replica with one read thread, on a busy machine; an availability read 0.1 s after 4,000 reads of a map of 8,192 seats, in three bursts from its start.
  It took 4.7, 5.2 and 4.4 s before, and 3.3, 0.9 and 0.8 s after. The burst of searches was not repeated.
- **Still open.** The reads of one route start in order of arrival, so a small search waits behind large ones; that needs an estimate of their cost. Any read also shares
  its thread with the 256 started ones.
- **Cost.** A few scans of the routes' queues for each read. Not measured.
- **Tests.** `HttpServerTests.startsASmallReadDuringABurstOfLargeOnes`; `startsAReadDuringABurstOnItsOwnRoute` is expected to fail.
