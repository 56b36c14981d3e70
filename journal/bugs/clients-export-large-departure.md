# One large departure broke the HTTP export

- **Found by** a model-run test.
- **Symptom.** With 81,920 bookings on one departure, every export got 503. With a million, two exports exhausted the heap.
- **Cause.** A page ended only between departures, and became one array of JSON, for which no memory was reserved.
- **Fix.** A page ends within a departure, after 128 KiB of bookings, and the next repeats the definition. Clients of 0.3.0 decode that unchanged. HTTP sends a page in parts of 64 KiB. Each of the two
  streamed routes admits as many lists as a sixteenth of the heap has room for their decoded pages: 51 by default.
- **Rejected.** Reserving those pages from the memory of all reads. Slow exports would then refuse searches for minutes.
- **Tests.** `ReadBoundsTests.aLargeDepartureIsExportedInParts`, `aPageOfTheScanEndsWithinALargeDeparture`.
- **Cost.** A 52nd concurrent export gets 503; the limit was 64. Speed not measured.
