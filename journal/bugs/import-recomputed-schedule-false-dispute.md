# An unchanged feed disputes a manual schedule that replaced a recomputed one

**Found by** a model-run test of imports. An import computed a schedule from manual stops. An operator then changed the last stop's
time and `retire_time`, and the same import asked for a decision. This is a regression from commit a9d7b639.

**Cause.** The record has one hash of the schedule, here of the recomputed one. After the operator has replaced both that schedule and
the times behind it, nothing stored shows whether the flags have changed.

**Partial fix.** The state also has the hash of the whole definition that the last import loaded. `ImportPlan.findImportedSection` builds
each section of the feed's train with the current flags. If one has that hash, the flags are unchanged, and the manual schedule stays.

**Cost.** Up to 8,128 hashed definitions for a train of 128 stops, only if its stops are manual, and its schedule is manual too or lacks a time.

**Open.** That search cannot find a definition with manual times or coaches, or without an intermediate stop. A fix needs a second hash, and earlier importers would take a record of another format for none and overwrite manual stops.
Three alternatives were rejected by reading the code, because each can delete bookings at an early `retire_time`:

- Undoing the commit ignores a raised `--retire-after` for all manual stops.
- Recording the feed's hash makes the recomputed schedule manual, so it stays when the operator restores the stops.
- Assuming unchanged flags ignores a raised `--retire-after` in this state.

`--keep-manual` resolves the question, and later imports do not repeat it.

**Test.** `ManualChangeTests.keepsAManualScheduleThatReplacedARecomputedOne` shows the fix.
`keepsAManualScheduleThatReplacedOneFromManualTimes` is expected to fail, and
`needsOneDecisionForAManualScheduleThatReplacedARecomputedOne` shows the workaround.
