# An omitted flag went unnoticed if its train did not run on the adjacent date

**Found by** a model-run test of imports. Rows merged two weekday trips. The next week was imported without them, and one
seat sold on both trips. After a date without trains, an omitted `--compositions` loaded the default coaches.

**Cause.** `OmittedInputs` saw only the departures of the imported dates and their margin.

**Fix.** `ImportHistory` reads the import records of all dates. Flags are compared with the nearest loaded date, and merging
rows with each new train's nearest departure. A window of a week was rejected: it misses rarer trains, and would ask again
after `--reset-omitted`.

**Test.** `OmittedInputTests`: `findsOmittedMergingRowsAfterDatesWithoutTheMerge`,
`findsOmittedInputsAfterEmptyDatesUntilAnImportResetsThem` and `findsAnOmittedFeedNameAfterEmptyDates`.

**Cost.** An import that creates departures lists all of the cluster's once more. Dropping a flag needs `--reset-omitted`
after a gap too. `import-omitted-merge-identity.md` revises which departure is the nearest.
