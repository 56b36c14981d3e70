# A changed flag was ignored if it equalled the shift of manual stops

**Found by** a model-run test of imports. An operator postponed a train by 30 minutes, and an import computed its schedule. A change of
`--close-before` from 60 to 30 minutes was then ignored, so sales closed early. The same held for `--retire-after`.

**Cause.** `ImportPlan.createDefinition` compared the schedule from the feed's stops with a recorded one from manual stops.

**Failed attempt.** Commit `b48739ea` recomputed an imported schedule unless the last import had loaded exactly the feed's definition and
record. [An unchanged feed then advanced `retire_time`](import-unchanged-feed-advances-retire-time.md), so it was undone.

**Open.** Both cases store a schedule that the current flags yield from the feed's stops, and other flags from the manual ones. Telling
them apart needs the flags in the record, which is a new format.

**Test.** `ManualChangeTests.appliesAFlagWhoseChangeEqualsTheShiftOfManualStops` is expected to fail.
