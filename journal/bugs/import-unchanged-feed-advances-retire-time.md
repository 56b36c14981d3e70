# An unchanged feed advanced the retire time

**Found by** a model-run check of earlier fixes. An operator shortened a train. Repeating the last import recomputed `retire_time` from
the manual last stop, and a booking was deleted 10 hours earlier.

**Cause.** Since `b48739ea` the schedule was recomputed unless the last import had loaded exactly the feed's definition and record.
That is false after a load that kept manual stops, and with an inverted hash.

**Fix.** That rule is undone. A schedule stays if the feed's has the recorded hash.

**Test.** `ManualChangeTests.keepsTheScheduleIfTheFeedsTimesAndFlagsAreUnchanged`.

**Cost.** [A flag that changes by the shift of manual stops](import-equal-schedule-hash.md) is ignored again.

**Open.** If the recorded schedule counts from manual stops and an operator changes them again, an unchanged import still recomputes
it, as before that commit. The flags are not stored, so this looks like a changed flag. No fix was attempted.
`keepsARecomputedScheduleAfterAnotherManualChangeOfStops` is expected to fail.
