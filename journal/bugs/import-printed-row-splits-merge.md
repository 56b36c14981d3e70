# The printed row for a merged train split it in two

**Found by** a model-run test of imports, in a unit test. Rows merged two trips under a new name, and the booked departure was ambiguous.
The true printed row renamed only one trip, so the other became a second departure on the booked section. And if a train had the
`trip_id` of a section of the next service date, its row resolved nothing.

**Cause.** `AssignedNames.formatRow` took a train for one trip on the train's date.

**Fix.** A train keeps its merged trips. The message has a row for each one that has a row, with that trip's service date.

**Test.** `PrintedRowTests`: `printsARowForEachTripThatRowsMerge` and `printsTheServiceDateOfASectionThatGivesATrainItsTripId`.

**Cost.** Merged trips stay in memory during the import; this was not measured.
