# A search by name returned the trains of other stations

**Found by.** A model-run test.

**Symptom.** Two feeds numbered their stops from 1. A search from Antwerp to Ghent also returned Namur to Arlon.

**Cause.** `StationIndex` reduced a name to a code, and took every call with that code.

**Fix.** The index is by code and name. A name finds its calls, and those of its code that have no name. The list of stations has each pair.

**Test.** `TripSearchTests.nameDoesNotFindAnotherStationWithItsCode`.

**Cost.** A code can have several rows in the list of stations, which still share one time zone. A renamed station is found under each name only on the trains that have it.
