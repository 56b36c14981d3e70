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

**Open.** A record has only a hash of the last imported stops. Two tests are expected to fail:

- `keepsARemovedSectionOffSaleAfterAnEditionWithoutIt`: once an import lacks the section too, nothing stored tells that an operator
  removed it. A fix needs a new record format.
- `keepsBothDeparturesOfATripWhoseJunctionStopWasRemoved`: the matcher divides a trip at the departures' common stop. The import stops
  and asks, and sells nothing twice. No fix was attempted, because it would change how unchanged trains are matched.
