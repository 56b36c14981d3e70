# A row of an earlier edition sold a booked seat again

**Found by** a model-run check of the import fixes. A `cancelled` or `separate` row stayed in the file, and the train returned 45 minutes
later or without its last stop. It became a second departure. A naming row whose trip id was reused moved a booking to another train.

**Cause.** A row that names a departure removes it from the matching and the final check, and only a train with both ends within
30 minutes contradicted it. Rivals of a naming row were searched within three hours.

**Fix.** A new or moved train without a row contradicts a status row if it shares a section and its times, or has the departure's
number. It contradicts a naming row that an earlier import applied if it alone has that number.

**Test.** `ConfirmationTests.asksAboutACancelledTrainThatReturnsChangedWhileItsRowRemains`, `asksAboutAnEarlierRowIfAnotherTrainHasTheNumber`.

**Cost.** A real replacement train needs a row with its own name.
