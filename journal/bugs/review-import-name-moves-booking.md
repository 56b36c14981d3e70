# A booking followed a name to another station

**Found by** a model-run check of the import fixes. A new station took the name of a booked one on the same train, or the train called at
another station of that name. The booking moved there, and its first leg sold again. Commit 8a3e90a, which mapped by code, had
neither fault. A loop that lost its first call and gained a later one moved a booking to the next call, as in that commit.

**Cause.** `StopMapping` let a name, or an equal count of calls, outrank both code and time.

**Fix.** A call at another time counts as removed if its former station is still in the feed, or if another call with its code or name
is closer. The shift that all calls share is subtracted first, or a retimed edition that renumbers its stops would conflict.

**Test.** `StopMappingTests`: `refusesANewStationWithTheNameOfABookedOne`, `refusesAnotherStationOfTheSameName`,
`refusesToMoveABookingToTheTimeOfAnotherCallAtItsStation`.

**Cost.** Between platforms of one name without a `parent_station`, a booked call that also changes its time is a conflict.
