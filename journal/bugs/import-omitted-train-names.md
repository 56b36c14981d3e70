# Omitting `--train-names` split a train that was declared one

**Found by** a model-run test of imports. Without the rows that had merged two listings, the second became a departure and
sold a booked seat.

**Cause.** The import record did not say that rows had merged trips, and a booked departure could lose stops to a new train.

**Fix.** The record has a flag for such a merge, and an import that no longer merges the train counts as omitting
`--train-names`, also for new dates. A booked departure that loses an end falls under [the rule of
confirmation](import-known-k1-k3.md), which also covers departures that were loaded without the flag.

**Test.** `OmittedInputTests.findsOmittedRowsThatMergedTrips`,
`ConfirmationTests.asksAboutABookedTrainThatAnotherMayReplace`.

**Cost.** One bit of the record, which older importers ignore. An edition that lists the train once needs `--reset-omitted`
once.
