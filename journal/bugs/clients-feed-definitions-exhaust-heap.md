# Concurrent pages of the feed exhausted the heap with definitions

- **Found by** a model-run test.
- **Symptom.** 48 requests for 300 short events ended the replica, if each event's departure had a definition of 300 KB.
- **Cause.** A page requested all its uncached definitions at once, and kept its own copy of each until it was described.
- **Fix.** A page is described in steps, each of which reads at most 64 definitions and keeps none. The cache's capacity sets how many steps of all pages run at a time: two by default. A step first looks in
  the cache, so concurrent pages share their lookups. At most 64 undecoded pages are in flight. A page ends at an estimate of its heap, which counts lines as well as seats.
- **Elsewhere.** A page of `GET /v1/departures` held the definitions of its retired rows, and a move or swap limited its bookings but not their lines. Both are fixed.
- **Rejected.** Ending a page at a size of its definitions. The lookups in flight would still need a bound.
- **Tests.** `EventFeedTests`, `ReadBoundsTests.aSwapRefusesADepartureWithMoreLinesThanItsPlanMayHold`, `RouteCostTests`.
- **Cost.** A consumer with a cold cache needs a round trip for each 64 departures. A move or swap refuses a departure with over 65,536 lines.
