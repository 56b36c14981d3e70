# A booking followed a station's name to another station in a retimed train

**Found by** a model-run check of the import fixes. Station B lost the name Airport to the new stop C, and the edition moved B away from its former time
and put C near it. A booking from B moved to C, and its seat was sold again from B to C.

**Cause.** `StopMapping` doubted the name only if the call with the former code was closer in time.

**Fix.** A call that changes its code and its time is uncertain if the train has its former code under a name that is new to the train.

**Test.** `StopMappingTests.reportsAConflictIfARetimedCallsCodeAndNameGoToTwoCalls`.

**Cost.** An edition that retimes a booked call, changes its code and gives the former code to a new stop of that train is a conflict.
