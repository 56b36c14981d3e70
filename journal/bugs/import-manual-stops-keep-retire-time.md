# Manual stops kept a former retire time

**Found by** a model-run test of imports. An operator removed a stop, and a later import raised `--retire-after`. The departure and its
booking were deleted at the former time.

**Cause.** `ThreeWayMerge` kept the schedule whenever it kept the stops. The new record had the feed's schedule, so the former one
counted as manual from then on.

**Fix.** The schedule is compared like the other parts. If the feed's has changed, `ImportPlan` computes it from the kept stops, and
records that. The feed's own schedule was rejected, because it can precede the operator's times.

**Test.** `ManualChangeTests`: `appliesChangedScheduleFlagsToManualStops`, `computesTheScheduleFromKeptStopsAfterTheFeedRetimesTheTrain`
and `asksIfAFlagChangesAManualScheduleOfManualStops`.

**Cost.** A changed flag needs a decision if both parts are manual. A schedule that an earlier build kept equals a manual one, so the
changelog has a step for it.
