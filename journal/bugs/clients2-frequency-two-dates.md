# One run of a frequency trip became two departures

**Found by** a model-run test of clients and imports. A round-the-clock service had two departures with equal stops and times
when daylight saving time started, as did an interval that ends after 24:00:00. Both sold the same seat.

**Cause.** The reader took an equal `trip_id` as proof of two trains. That holds within one service date, but the times of two
dates can coincide.

**Fix.** Runs of one trip on two dates that start less than 90 seconds apart are compared like two trips: equal times merge
them, and others stop the import. Two rows of `frequencies.txt` whose starts are that close without being equal are an error too.

**Test.** `RepeatedTripTests`.

**Cost.** Those two refusals. The time was not measured.
