# Closing the sales of a withdrawn train let its holds be purchased

- **Found by** a model-run test of the core.
- **Symptom.** After `close-sales`, before or after an import withdrew the train, a hold on it was purchased.
- **Cause.** One status held both facts, and `CLOSED` replaced `WITHDRAWN`.
- **Fix.** From state version 4, a closed departure that is removed from the timetable counts as withdrawn, for `Purchase` and `Extend`.
- **Test.** `DepartureStateTests.holdOnAWithdrawnDepartureStaysUnusableWhenAnOperatorClosesItToo`, and the model.
- **Cost.** State version 4. A purchase on a closed departure decodes its state.
