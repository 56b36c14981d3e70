# A repeated import split the trips that the first had joined

**Found by** a model-run test of imports. An edition split a booked train without a number into the trips 100 and 101. Its import
succeeded, but each repeat reported a conflict. Without a booking, the repeat divided the departure.

**Cause.** Both numbers were compatible with none. The record then got the first, with which the second is not compatible.

**Fix.** `Sections.joinTrains` joins no trips with two numbers, as was already the case for a numbered departure. Recording no number was
rejected, because the return of that train after a cancellation would no longer be found by its number.

**Test.** `PrintedRowTests.repeatsAnImportThatSplitsAnUnnumberedTrainIntoTwoNumbers`.

**Cost.** A booking across the junction is a conflict in the first import. The printed rows of both trips resolve it, although the
message lists them as alternatives. The same rows resolve a departure that an earlier importer joined.

**Follow-up.** [A missing row, and trips whose first has no number](import-two-numbers-row-not-printed.md).
