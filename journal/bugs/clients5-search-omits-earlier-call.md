# A search omitted a train that calls at the station again later

**Found by.** A model-run test.

**Symptom.** A train called at A at 08:00 and 10:00. A search from 07:00 to 09:00 did not find it.

**Cause.** Only the last pickup before a drop-off was a trip.

**Fix.** Each pickup is paired with the next drop-off, and each drop-off with the previous pickup. A cursor has two more digits if it points at a later drop-off.

**Options.** All pairs of calls would be up to 4,096 trips for one train of 128 stops.

**Test.** `TripSearchTests.eachCallAtARepeatedStationHasATrip`. The naive search of `pagesEqualANaiveSearchWhileTheTimetableChanges` encoded the old rule, and now has the new one.

**Cost.** Such a train can appear several times in a result.
