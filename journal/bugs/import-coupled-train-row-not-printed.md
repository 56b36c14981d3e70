# The question about a new coupled train printed no row that resolved it

**Found by** a model-run test of imports. A row named train 100, and the next edition added the coupled train 300. The only true
printed row gave the same error again.

**Cause.** `Confirmation.findOmittedMerge` had the rows of an ordinary ambiguity, but only a row for the new trip ends this one.

**Fix.** It prints the rows that merge both trips, the row for the new trip's withdrawn departure if it has one, and the row for a
new train.

**Test.** `PrintedRowTests.printsTheRowsForANewTripBesideANamedTrain`.

**Cost.** None.
