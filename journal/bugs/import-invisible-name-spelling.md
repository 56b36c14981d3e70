# Names that differed by an invisible character loaded two trains

**Found by** a model-run test of imports. Merging rows with `IC100` and the same name with U+200B, or `IC 0100`, loaded two
departures, and one seat sold on both.

**Cause.** The check for two spellings used `TrainNumbers.toKey`, which keeps invisible characters and zeros after a letter.

**Fix.** The check uses `TrainNumbers.toSpellingKey`, which drops both. So does the choice of a name for a printed row, which the
check must accept. `toKey` is unchanged.

**Test.** `NamedMergeTests.refusesTwoSpellingsOfOneName`.

**Cost.** Rows that name two new trains of one date `S1` and `S01` must rename one.
