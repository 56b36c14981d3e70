# Two different departures together exempted a merged trip

**Found by** a model-run test of imports. A leading trip took one train's `trip_id` and another's stops and times, with their common
number. Without its rows, one seat sold twice.

**Cause.** `ImportHistory.hasRunUnmergedOn` looked up the trip and the stops separately.

**Fix.** One record must have both.

**Test.** `OmittedInputTests.findsAMergedTripWithTheTripIdOfOneDepartureAndTheStopsOfAnother`.

**Cost.** Such a trip needs a row if it is a separate train.
