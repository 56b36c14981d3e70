# The reader rejected a printed row of a postponed merged train

**Found by** a model-run test of imports. A booked night train, whose second trip had the next service date, was postponed by a
day. The row printed for that trip failed with "more than one day from the row's date". A regression of 6b5cf851.

**Cause.** The reader compared `NAME@DATE` with the trip's service date, while the matcher compares it with the merged train's.

**Fix.** `AssignedNames.requireAdjacentDates` checks the row after the merge, and accepts a date adjacent to either. Printing the
name without its date would not merge consecutive sections.

**Test.** `PrintedRowTests.acceptsThePrintedRowsOfAPostponedTrainWithTwoServiceDates`.

**Cost.** A distant date is an error only in an import that applies its row.
