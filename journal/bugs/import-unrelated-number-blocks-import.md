# A merge on another line blocked a weekly import

**Found by** a model-run test of imports. Rows merged `IC100`. A new train behind `RE100`, on another line, failed the import for
omitting `--train-names`, although the file was unchanged. A regression of 6b5cf851.

**Cause.** `ImportHistory.findListingOfRenumberedMerge` related a train to a merge by its digits alone.

**Fix.** A train is unrelated if it has had its own departure on a date of the merge. So is one with another `trip_id` and no
common station, while the merging rows remain. A common section is not required, because a merged train may be diverted.

**Test.** `OmittedInputTests.acceptsANewTrainBehindAnotherWithTheDigitsOfAMerge`.
`findsRenumberedAndDivertedTripsBesideTheRowsOfEarlierTrips` checks that the diversion is still refused.

**Cost.** One sequential read for each merged departure that is related only by digits, unless the first exemption applies.
