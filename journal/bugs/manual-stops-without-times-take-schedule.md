# Manual stops without an arrival time took the feed's schedule

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** An operator postponed a train and left its last stop untimed. A new `--close-before` then closed its sales hours before it left.

**Cause:** The schedule is recomputed from manual stops only if both ends have times. Otherwise the feed's was loaded, which a recent fix had stopped preventing.

**Fix:** Such a schedule counts as manual, so a change needs a decision.

**Test:** `ManualChangeTests.asksIfAFlagChangesTheScheduleOfManualStopsWithoutAnArrivalTime`.

**Cost:** One question for such a departure.
