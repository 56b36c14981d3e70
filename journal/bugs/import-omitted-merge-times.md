# The check for omitted merging rows missed later trips, and refused complete rows

**Found by** a model-run test of `import-omitted-merge-identity.md`. One seat sold twice if the file kept the rows of a train's
earlier trips and had none for its later ones (a regression), if one row of three was omitted, or if all identifiers changed weeks
after the merge. Two more regressions refused complete rows: dated ones, and any if an unmerged train got a new `trip_id`.

**Cause.** `ImportHistory` knew a merge only by its identifiers. It took any two undated rows of one name as its repetition, and
ignored dated rows. It needed equal times to relate two trips, and the same weekday to relate a new `trip_id` to a departure.

**Fix.** The import reads one definition for each merged trip, and suspects two trips at its stops and time of day. A new trip with
a merged number is suspected on any weekday if another is under way with it. An unmerged departure with a train's number, stops and
times clears it. Dated rows repeat the merge of their date. The error names the trip, and the row that declares it separate.

Two options failed. Counting rows only while their trips run would refuse every week after a one-off merge. Clearing a train by stops
and times without its number let a coupled train hide an omitted row, which `findsOneOmittedMergingRowOnANewDate` showed.

**Test.** `OmittedInputTests`: `findsLaterTripsWithoutRowsBesideTheRowsOfEarlierTrips`, `acceptsDatedMergingRowsOnLaterDates`,
`acceptsANewTripIdOfATrainThatWasMergedOnOneDate`, `acceptsANewTripIdOfATrainThatRanBesideTheMergedOne`,
`namesTheOmittedThirdTripAndARowThatDeclaresItSeparate` and `findsOmittedMergingRowsWithNewIdentifiersWeeksAfterTheMerge`.

**Cost.** One read for each merged trip, and an index of the feed's trains; the time was not measured. A new train within minutes of
a merged one needs a row once.

**Open.** Trips that change their ids, numbers and times equal two new trains, so no rule can refuse them and load those. The test
`findsLaterTripsWithoutRowsThatChangeTheirIdentifiersAndTimes` is expected to fail.
