# `--keep-manual` kept a retire time before the arrival of an extended train

**Found by** a model-run check of earlier fixes. An operator appended D without a time to A-B, and an edition added D 10 hours after B.
`--keep-manual` kept the retire time of B, which deleted a booking to D early.

**Cause.** `ImportPlan.createDefinition` took the schedule of the imported section although the feed had changed, so the check for an
early `retire_time` compared that time with itself.

**Fix.** An imported schedule is taken from that section only if the feed's stops are unchanged. The check then refuses the import.

**Test.** `ManualChangeTests.refusesToKeepAnEarlierRetireTimeIfTheFeedAddsTheUntimedLastStop`.

**Cost.** The departure needs a later `retire_time` by `PUT`, or `--overwrite-manual`.
