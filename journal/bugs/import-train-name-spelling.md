# Merging rows whose names differed by a no-break space loaded two trains

**Found by** a model-run test of imports. One seat sold on both. Case and leading zeros had the same effect.

**Cause.** Assigned names were compared exactly, unlike the numbers of a feed.

**Fix.** `OverlappingTrips.requireDistinctNames` refuses two spellings of one key if one name would merge the trips, and either is new.
A check in the file's reader was rejected: a cluster can have `IC100` and `IC 100` on one date, and rows must be able to name both.

**Test.** `NamedMergeTests`: `refusesTwoSpellingsOfOneName`, `refusesTwoSpellingsOfOneNameAcrossServiceDates` and
`acceptsTwoSpellingsThatNameLoadedDepartures`.

**Cost.** Two trains that rows name `1a` and `1A` need another name on new dates. `--dry-run` has no cluster, and does not report it.
