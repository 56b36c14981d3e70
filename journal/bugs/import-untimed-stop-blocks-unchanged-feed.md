# An untimed last stop made an unchanged import ask about a recomputed schedule

**Found by** a model-run test of imports. An import computed a schedule for a shortened train, and an operator then appended a stop
without a time. Repeating the import exited with 3.

**Cause.** The schedule could no longer be recomputed, so the feed's was compared with the recorded one from manual stops.

**Partial fix.** `ImportPlan.findImportedSection` shows here too that the flags are unchanged.

**Test.** `ManualChangeTests.acceptsUnchangedFlagsAfterAnUntimedStopFollowsARecomputedSchedule`.

**Cost and open part.** Those of [the same question about a manual schedule](import-recomputed-schedule-false-dispute.md). After other
manual changes than shortening, the question remains, and setting the missing time resolves it.
