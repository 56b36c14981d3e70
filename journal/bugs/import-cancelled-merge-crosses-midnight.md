# A cancelled train returned in merging rows across midnight, and sold twice

**Found by** a model-run check of earlier fixes. The booked train 100 at 23:55 was cancelled. It returned at 0:03 of the next service
date as two trips that rows merged, and its seat sold again.

**Cause.** Without common times or identifiers, `Confirmation.findReturnedMerge` required the same service date.

**Fix.** A common section within three hours suffices on any date.

**Test.** `PrintedRowTests.asksAboutACancelledTrainThatRowsMergeAcrossMidnight`.

**Cost.** Such a new merged train needs the printed rows once.
