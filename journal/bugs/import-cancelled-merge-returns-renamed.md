# A cancelled merged train returned under a new name without a question

**Found by** a model-run test of imports. The booked train 100 was cancelled, and returned as `IC100`, with that name in its
merging rows. Its seat sold again.

**Cause.** `Confirmation` took every row with an unused name as the declaration of a new train, but merging rows must have a name.

**Fix.** `Confirmation.findReturnedMerge` asks about a new train that only undated rows merge, if it has a protected cancelled
departure's calls and times, or a section and an identifier of it on its date or within three hours. Dated rows, such as the
printed ones, still declare a new train. So do undated ones on another date and over three hours away, which each later run of a
daily train is.

Random editions then showed a return with a new number, new trip ids and a shift of eight minutes. So after a stored cancellation,
any such train on the same date, on a common section and within three hours needs a decision, as one without a row does.

**Test.** `PrintedRowTests`: `asksAboutACancelledTrainThatUndatedRowsMergeUnderAnotherName` and
`asksAboutAMergeWithNewIdentifiersNearACancelledTrain`.

**Cost.** A merged replacement for a cancelled train needs dated rows once.

**Follow-up.** `import-cancelled-merge-dated-rows.md` narrows which dated rows declare a new train.
