# An open train answered `sales-closed` for a stop that it had not left

- **Found by** a model-run check of the fix for [the order of rejections](api-rejection-precedence.md), which caused it.
- **Symptom.** Once a train had left its last stop with pickup, a line from a later or an unknown stop got `sales-closed` instead of `pickup-not-allowed` or `stop-not-found`.
  A closed train without any sellable range got `pickup-not-allowed`.
- **Cause.** Whether sales were closed came from the availability of the nearest sellable range, which started at an earlier stop, or did not exist.
- **Fix.** In those cases `LineExecutor` reads the departure's own flag.
- **Limit.** A departed stop without pickup still gets `pickup-not-allowed` while sales are open. That cause is true too, and no read tells whether the train has left such a stop.
- **Test.** `NameResolutionTests.anEarlierDepartedStopDoesNotCloseTheStopsThatOnlySetDown` and `closedSalesPrecedeAnUnknownNameOnATrainWithoutASellableRange`.
- **Cost.** One more read for such a rejection.
