# A merged train was sold twice in the next timetable period

**Found by** a model-run test of imports. Rows merged two listings of one train. A later period listed it under new trip ids, with other or no numbers, and
with times two to four minutes apart. Both were loaded without a question. Release 0.2.0 stopped.

**Cause.** The feed record remembered a merge only by keys and trip ids. The check that a row's trip is in the feed did not apply, because the former
trips stay in `trips.txt` for their own period.

**Fix.** `MergeHistory` also stores, for each merged pair, the stations of both trips with the local times of one. A pair that has those, and is within 30 minutes on a
common section, gets the overlap question. Requiring a row's trip to run would miss an import that spans both periods, and the stations alone would ask about every pair on a line.

**Test.** `OmittedInputTests.asksAboutUnmergedTripsWhoseKeysTripIdsOrCallsRowsHaveMerged`.

**Cost.** Two more hashes for each merged trip. If the identifiers and the times of both trips change, the feed equals one of two new trains.
