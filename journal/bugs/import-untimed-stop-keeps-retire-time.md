# An untimed manual stop kept a former retire time

**Found by** a model-run test of imports. An operator added a first stop without a time. An import with `--keep-manual` raised
`--retire-after` to 90 days and exited with 0, but the former time deleted the booking.

**Cause.** The schedule counted as manual unless both ends had times, although neither flag counts from the first stop.

**Fix.** `ThreeWayMerge.canComputeSchedule` requires only the times that the given flags use. Without them, `--keep-manual` is refused if
it would keep an imported `retire_time` that precedes the feed's. Estimating the missing time was rejected, since that can be early too.

**Test.** `ManualChangeTests`: `appliesChangedScheduleFlagsToManualStopsWithAnUntimedFirstStop` and
`refusesToKeepAnEarlierImportedRetireTimeForAnUntimedLastStop`.

**Cost.** Such a departure needs a `PUT` with the missing time or its own `retire_time`, also if the feed only postpones the train.
