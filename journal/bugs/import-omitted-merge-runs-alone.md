# A merged trip that had also run alone hid its omitted row

**Found by** a model-run test of imports. The leading trip took a former train's number and times, and the second trip ran alone on
weekends. Without their rows, one seat sold on both. Reading the code showed a simpler case, which separate processes reproduced: the
feed is unchanged, and only the second trip's row is omitted.

**Cause.** `ImportHistory` cleared each trip by any unmerged departure. That says nothing about a date on which both trips run.

**Fix.** `hasRunBeside` also requires evidence about the pair: a departure on a date of the merge, or two departures that ran together.
The leading trip of a missing merge is not cleared by another trip's departure, and its nearest merge on the same weekday counts even if
it has run alone since. Requiring equal times was rejected, because each retiming would ask again. A first version asked about a known
neighbor with a new `trip_id` and new times, which `acceptsAKnownTrainBehindATripThatWasMergedOnOneDate` showed.

**Test.** `OmittedInputTests`: `findsARenumberedMergeWhoseSecondTripHasRunAlone`, `findsTheOmittedRowOfASecondTripThatHasRunAlone`,
`findsTheOmittedRowOfAThirdTripWhoseNumberHasRunAlone` and `findsOmittedDatedRowsAfterTheLeadingTripHasRunAlone`.

**Cost.** A known train needs a row when it first runs together with a merged train or its leading trip. Two errors can follow each
other, one for each trip. The import reads the definitions of the departures that it compares; the time was not measured.
