# The next day's run counts as a section of manual stops

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** An operator extended Friday's train to D. The first import of Saturday's variant, which calls at D, then needed a row.

**Cause:** A kept section is also sought by train number on the adjacent dates, because a section that was postponed by over three hours sold its booked seats again.

**Fix:** `Confirmation.repeatsWholeRun` exempts a trip of another date that has every stop of the departure's own train, and is at least 12 hours from both. That is the existing definition of another day's run. An exemption by the trip's calendar was rejected, because a section that is postponed permanently recurs too.

**Test:** `ManualChangeTests.acceptsANextDayVariantThatCallsAtAManualStop`.

**Cost:** A variant that lacks a stop of the train may be its postponed section, and still needs a row: `needsOneRowForANextDayVariantThatCallsAtAManualStop`.
