# A remaining `cancelled` row sold a booked seat again under another number

**Found by** a model-run check of the import fixes. A booked train 100 was declared cancelled, and the row stayed in `--train-names`. The train returned
five minutes later as `IC100`, or as 102 with its `trip_id`, and got a second departure.

**Cause.** `Confirmation.streamReturnedTrains` required equal times or an equal number.

**Fix.** It also accepts the number with a category, and the `trip_id` within 30 minutes. A train with another number, another `trip_id` and
other times still counts as another train, as the row says.

**Test.** `ConfirmationTests.asksAboutACancelledTrainThatReturnsChangedWhileItsRowRemains`.

**Cost.** Such a trip needs a row if it is another train.
