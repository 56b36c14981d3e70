# A second `--keep-manual` keeps a retire time before the arrival

**Found by** a model-run check of earlier fixes. A train that arrives at 10:00 was loaded with `--retire-after 1h`, and an operator
removed the time of its last stop. Editions with arrivals at 9:55 and then 20:00 both loaded with `--keep-manual`, and the booked
departure kept its `retire_time` of 11:00. Without the first edition, the second is refused. `b7106cc5` keeps that time in both cases.

**Cause.** The first import keeps the schedule, but records the hash of the feed's. `LoadedDeparture.hasManualSchedule` is then true,
so `ImportPlan.findDispute` skips its comparison with the feed's retire time.

**Fix.** Whoever set it, a `retire_time` before the feed's first time at any kept stop is refused if the last stop is untimed. Such a departure then needs a `PUT`.
A first version compared every call at the last stop only. A model-run check showed that it missed a stop that the feed leaves untimed too, and refused a circular route needlessly.

**Test.** `ManualChangeTests.refusesToKeepAnEarlierRetireTimeThatAnImportHasAlreadyKept` fails without the fix.

**Open.** If only that untimed call follows the `retire_time`, no time shows it: `refusesToKeepARetireTimeThatMayPrecedeAnUntimedCallOfTheFeed` is expected to fail.
