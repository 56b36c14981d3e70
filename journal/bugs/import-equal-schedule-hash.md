# A changed flag was ignored if it equalled the shift of manual stops

**Found by** a model-run test of imports. An operator postponed a train by 30 minutes, and an import computed its schedule. A change of
`--close-before` from 60 to 30 minutes was then ignored, so sales closed early. The same held for `--retire-after`.

**Cause.** `ImportPlan.createDefinition` compared the schedule from the feed's stops with a recorded one from manual stops.

**Fix.** An imported schedule is recomputed unless the last import loaded exactly the feed's current definition and record.

**Test.** `ManualChangeTests.appliesAFlagWhoseChangeEqualsTheShiftOfManualStops`.

**Cost.** Any change of the trip, such as a new `trip_id`, now applies the flags to the manual stops.
