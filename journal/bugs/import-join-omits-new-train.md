# The join by recorded stops omitted a new train

**Found by** a model-run test of imports. An operator shortened a train, and the feed gave the removed section another number. The
import silently omitted that train. With `--overwrite-manual` it extended the first train, and its repetition reported a conflict. This
was a regression from commit a9d7b639.

**Cause.** `TrainMatcher.findImportedSections` took equal stops and times as proof that trips of two numbers are one train.

**Fix.** That part is undone: the join requires compatible numbers, like the ordinary one. `Confirmation.findSplitOfManualStops` asks
about the other trips.

**Test.** `ManualChangeTests`: `createsATrainOnARemovedSectionWhenOverwritingManualStops` and
`asksAboutARemovedSectionIfTheTripsHaveTwoNumbers`. The latter replaces the case of
`keepsARemovedSectionOffSaleIfTheFeedListsItAsATrip` that expected the silent join.

**Cost.** Such an edition needs the printed rows.
