# Two versions of a train with one common station counted as two trains

**Found by** a model-run test of imports, with a changed platform on a nonstop train, and with a feed that listed train 100
as A-C-E and B-C-D.

**Cause.** Every check needed two common stations.

**Fix.** A booked departure falls under [the rule of confirmation](import-known-k1-k3.md). Besides, two trains with one
number that are under way at one time need a decision whatever their stations, within a feed (`PossibleDuplicates`) and
against the cluster (`FinalStateCheck`). The numbers of lines are exempt. The error names `--train-column`, because a column
that holds no train numbers causes many such pairs.

The first version compared any shared number, and refused the VIA Rail feed, whose trains 97-64 and 64 run at one time.
Numbers must now be equal, apart from a category.

**Test.** `ConfirmationTests.refusesOneNumberTwiceAtOneTimeWhateverTheStations` and
`asksAboutABookedTrainThatAnotherMayReplace`. `GtfsImportTests` expected such a pair to load, and now expects the error.

**Cost.** A feed in which two operators use one number at one time needs rows for those trips.
