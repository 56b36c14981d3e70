# One omitted merging row sold a train's seats twice after a retiming or on new dates

**Found by** a model-run check of the import fixes. Rows had made three trips one train. An import without one of the rows created that trip as a
second departure if the edition also moved the train by five minutes, or if it loaded only new dates.

**Cause.** `Confirmation.findOmittedMerge` compared new trips only with the departure's former times, and only on loaded dates.
`OmittedInputs` accepted any remaining merge.

**Fix.** New trips are also compared with the train's new times. On new dates, `--train-names` counts as omitted if a trip without a row runs
together with a train that rows merged on the adjacent date, and has no departure there.

**Test.** `ConfirmationTests.asksAboutARetimedTripWhoseMergingRowIsOmitted`, `OmittedInputTests.findsOneOmittedMergingRowOnANewDate`.

**Cost.** A train that is coupled to a merged one, but did not run on the adjacent date, needs a row.
