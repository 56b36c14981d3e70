# A booking moved if its station took the name of another call

**Found by** a model-run test of imports. A retimed edition renamed Town to Town West and Airport to Town, and added a stop
Airport. A booking from the former Airport then started at the new stop, and its seat sold between the two.

**Cause.** `StopMapping.mayBeRenamed` doubted a name only if the former code had a name that was new to the train.

**Fix.** A retimed call is uncertain if the train still calls at its former code, whatever name that has. The exception is an
unchanged sequence of names: without it, each edition that shifts stop ids and retimes a booked train would be a conflict,
which no row can decide.

**Test.** `StopMappingTests.reportsAConflictIfARetimedCallTakesTheNameOfAnotherCall`.

**Cost.** An edition that at once shifts a booked train's stop ids, retimes it, and adds, removes or renames a stop is a
conflict.
