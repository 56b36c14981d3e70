# Repeating an import with the row of a moved junction is a conflict

**Found by** a model-run check of earlier fixes. The trips B-C-D, booked to D, and D-E-F of one number became B-C and C-D-E-F, four
hours later. The first printed row loaded that edition, but the same import then reported "stop D removed" and loaded nothing. Without
the row, or without the shift, the repeat succeeds. `b7106cc5` does the same.

**Cause**, by the code. The row names only the first trip. In the repeat, `TrainMatcher.matchByEvidence` gives the other trip to the second
departure, which now has its times, so `matchAdjacentSections` no longer joins the trips and cuts them at D.

**Open.** No fix was attempted.

**Test.** `PrintedRowTests.repeatsAnImportWithThePrintedRowOfAMovedJunction`, expected to fail.
