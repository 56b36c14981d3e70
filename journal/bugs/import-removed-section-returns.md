# A section that an operator removed returned as a new train

**Found by** a model-run test of imports. The feed listed one departure as two consecutive trips, and an operator ended it at their
junction. Repeating the import created a departure for the second trip, which sold seats where the train does not run.

**Cause.** `TrainMatcher` joined only trips that share a section with the current stops, and the first trip alone equalled those.

**Fix.** It first tries the consecutive trips that together have the recorded stops. If the feed has changed them or
[their numbers](import-join-omits-new-train.md),
`Confirmation.findSplitOfManualStops` asks about a new consecutive trip. Only asking was rejected: an unchanged feed would need merging
rows, which later imports then require.

**Test.** `ManualChangeTests`: `keepsARemovedSectionOffSaleIfTheFeedListsItAsATrip`, `keepsARemovedSectionOffSaleIfItKeepsTheTrainNumber`
and `asksAboutANewTripThatContinuesManualStops`.

**Cost.** A new train that continues a changed one with manual stops needs a row.

**Follow-up.** [An edition without the section](import-removed-section-after-equal-edition.md), and
[a removed junction](import-removed-junction-stop.md).
