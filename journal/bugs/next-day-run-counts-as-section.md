# The next day's run counts as a section of manual stops

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** An operator extended Friday's train to D. The first import of Saturday's variant, which calls at D, then needed a row.

**Cause:** A kept section is also sought by train number on the adjacent dates, because a section that was postponed by over three hours sold its booked seats again.

**Open:** That double sale is worse than this question, so the rule stays. An exemption by the trip's calendar was not attempted.

**Test:** `ManualChangeTests.acceptsANextDayVariantThatCallsAtAManualStop` is expected to fail. `needsOneRowForANextDayVariantThatCallsAtAManualStop` shows the answer.
