# On a route that calls twice at a stop, an unknown name preceded closed sales

- **Found by** a model-run test of the fix for a [departed stop without pickup](api-departed-stop-without-pickup.md).
- **Symptom.** On the route A B C A, after the train had left A, a sale from A to B with an unknown class or seat got `CLASS_NOT_FOUND` or `SEAT_NOT_FOUND` instead of `SALES_CLOSED`.
- **Cause.** `NameResolver.findLatestFromStop` took the last call at the stop, although the line's range starts at an earlier one.
- **Fix.** It takes the start of the selected range, and the last call only if no range resolves.
- **Test.** `NameResolutionTests.closedSalesOfTheSelectedCallPrecedeAnUnknownClass`. Checked on a real replica by HTTP.
- **Cost.** One more selection of the range, for a rejected line.
