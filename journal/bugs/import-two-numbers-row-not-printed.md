# A split into two numbers stayed refused after its printed row

**Found by** a model-run check of earlier fixes. A booked unnumbered train became the trips 100 and 101 with new ids, and the import
printed the row of only one. An unchanged feed was also in conflict if an earlier build had joined an unnumbered trip, 100 and 101.

**Cause.** Each trip has its own ambiguity, and `ImportPlan` reported only the last of a departure. `Sections.joinTrains` refused two
numbers even if the record gets neither.

**Fix.** The report has the rows of each trip. Trips whose first has no number are joined, as before `da47141b`.

**Test.** `PrintedRowTests`: `printsTheRowOfEachTripOfASplitWithNewTripIds` and `keepsJoiningTwoNumbersAfterAnUnnumberedFirstTrip`.

**Cost.** A longer message.

**Limit.** For a retired unnumbered train that keeps its `trip_id`, passing only the first printed row
[puts the second trip on sale](import-retired-split-sells-second-trip.md).
