# A trip without a time at a kept stop sells its seats again

**Found by** a model-run check of earlier fixes. An operator changed A-B-C-D to A-B-D. An edition listed A-B and, with another number,
C-D-E with no time at D. With `--keep-manual` and a row for A-B, a seat that was booked from A to D sold again from C to D. With a time
at D, the import asks. `b7106cc5` sells it twice in both cases.

**Cause.** `Confirmation.streamKeptEnd` searches an `ItineraryIndex` of the feed's trains, which omits calls without a time.

**Fix.** It also searches those calls, each with a stay that spans its trip. That costs a second index, and can ask about more trips at a kept stop.

**Test.** `ManualChangeTests.asksAboutATripWithoutATimeAtAKeptStop` fails without the fix.
