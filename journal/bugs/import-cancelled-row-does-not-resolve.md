# The question about a cancelled train's namesake printed no row that resolved it

**Found by** a model-run test of imports. The namesake was another train, and the only true printed row repeated the cancellation.
A unit test then showed worse: if the train had returned, its printed row beside the status row was accepted.

**Cause.** The message had the rows of an ordinary ambiguity, but only a row for the trip ends this one. A status row exempts its
departure from the matching, so a trip with that name became a second departure with a suffix.

**Fix.** The message prints the row for a new train instead of the status row, and mentions a row to remove only if one exists.
`Confirmation.findContradictoryRows` leaves a departure ambiguous if rows both give it a status and name a new trip as it.

**Test.** `PrintedRowTests`: `printsARowForANewNamesakeOfACancelledTrain` and `refusesTheRowOfAReturnedTrainUntilItsCancellationRowIsRemoved`.

**Cost.** A file with both rows must lose one.
