# A projection of the change feed omitted departures

`BookingProjection.listAllLiveShares` returned only one departure when it had exactly 13, 25 or 49 of them. Two of 800 simulator seeds showed it.

**Cause.** It called `computeIfAbsent` while it iterated over the map. `HashMap` resizes a full table at the start of that call even if the key is
present, and does not count that as a modification, so the iteration continued over the emptied table.

**Fix.** Listing only reads the map. `BookingProjectionTests` fails without it. No release had the bug.
