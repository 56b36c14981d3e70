# Nobody could be moved to a train whose class has both seats and berths

**Found by.** A model-run test.

**Symptom.** Every booking of that class was unplaced with `CLASS_NOT_FOUND`, and an exchange could replace a berth by a seat.

**Cause.** Best available could not select a kind.

**Fix.** A best-available line can exclude coaches. Moves, and exchanges that inherit the class, exclude those of the other kind if the class has both.

**Options.** A kind in the request would make each such sale decode the definition, since the header has no kinds. The client has the definition, and the line's hash guards the mask.

**Test.** `CompartmentTests.movesAndExchangesKeepTheKindInAClassWithSeatsAndBerths`, `SinceVersionTests.excludedCoachesNeedVersion8`, and the naive model.

**Cost.** On such a train, these moves and exchanges are refused until the upgrade to version 8 is finalized. Other requests are unchanged.
