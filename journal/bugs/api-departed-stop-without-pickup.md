# A departed stop without pickup was not rejected as closed

- **Found by** a model-run review of the fix for the [order of rejections](api-rejection-precedence.md).
- **Symptom.** A sale by names from a stop that the train had left got `PICKUP_NOT_ALLOWED`, `DROP_OFF_NOT_ALLOWED` or `STOP_NOT_FOUND` instead of `SALES_CLOSED`, if that
  stop had no pickup or no later stop had drop-off.
- **Cause.** The front end reads an availability to learn whether the train has left a stop, and only a sellable range has one. It used another stop's, or the departure's status.
- **Fix.** For such a stop, `LineExecutor` sends a sale to the next stop, with a random booking id and the definition's hash. The state machine always rejects it, and its cause tells
  whether sales are closed. The front end then stores the rejection as for any unknown name.
- **Rejected.** Sending that line in the caller's own command: the stored rejection would have no message, so a retry after a change of the definition would get another text.
- **Tests.** `NameResolutionTests.aDepartedStopWithoutPickupHasClosedSales` and `aDepartedStopWithoutALaterDropOffHasClosedSales`. Checked on a real replica, by HTTP and the command line.
- **Cost.** One more log entry for a rejected sale from such a stop; not measured.
