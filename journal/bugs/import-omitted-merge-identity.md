# The check for omitted merging rows looked at another train's departure

**Found by** a model-run test of imports, in four cases. One seat sold twice after rows were omitted, if a weekend trip had the
merged train's number, if an unnumbered edition changed its trip ids after a gap, or if the import gave the feed its first name.
And as a regression, an import with all rows was refused for an unmerged weekend trip of a merged number.

**Cause.** `ImportHistory` took the nearest record with the train's name, number or trip id as its own, counted distances from the
imported range, and concluded from no record that nothing was merged. It ignored unnamed records for a named feed.

**Fix.** A trip's own records decide, by their distance from the train's date. A name or number stands in only for an unknown
trip, on its weekday. The other rule needs no identifier: if the rows no longer repeat a merge of the nearest loaded week, every
train on a new date that has had no departure since may be one of its trips. Unnamed records count for a feed name's first import.
Storing "this import had merging rows" in every record was rejected: it changes the format, and misses a partly omitted file.

**Test.** `OmittedInputTests`: `findsOmittedMergingRowsBehindOtherTripsOfTheirNumbers`,
`acceptsAnUnmergedTripThatHasTheNumberOfAMergedTrain`, `findsTheInputsOfUnnamedDeparturesWithTheFirstFeedName` and
`findsOmittedMergingRowsOfAnEditionWithoutKnownIdentifiersUntilAnImportResetsThem`.

**Cost.** An edition that drops or renames a merged train needs `--reset-omitted`, for up to a week if dates are added one by one.
A second feed's first import needs it if it omits a flag of an unnamed feed that is loaded only on other dates.

**Follow-up.** `import-omitted-merge-times.md` fixes three regressions of this change, and narrows its limits.
