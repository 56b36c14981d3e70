# A second `--keep-manual` keeps a retire time before the arrival

**Found by** a model-run check of earlier fixes. A train that arrives at 10:00 was loaded with `--retire-after 1h`, and an operator
removed the time of its last stop. Editions with arrivals at 9:55 and then 20:00 both loaded with `--keep-manual`, and the booked
departure kept its `retire_time` of 11:00. Without the first edition, the second is refused. `b7106cc5` keeps that time in both cases.

**Cause.** The first import keeps the schedule, but records the hash of the feed's. `LoadedDeparture.hasManualSchedule` is then true,
so `ImportPlan.findDispute` skips its comparison with the feed's retire time.

**Fix.** Whoever set it, a `retire_time` before the feed's arrival at an untimed last stop is refused. Such a departure then needs a `PUT`.

**Test.** `ManualChangeTests.refusesToKeepAnEarlierRetireTimeThatAnImportHasAlreadyKept` fails without the fix.
