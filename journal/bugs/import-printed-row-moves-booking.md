# The printed row for a separate train moved a booking

**Found by** a model-run test of imports, as a regression of `import-omitted-merge-times.md`. An edition renumbered 11 to 13 and 13 to
15. With the rows that the omitted-merge error printed, a booking of 13 moved from 16:00 to 10:00, and its seat sold again.

**Cause.** The row had the feed's name and no date, so it also decided identity on loaded dates, where that name was another train's.

**Fix.** `DecisionRows.formatNewTrainRows` prints one row for each date on which the trip is new. Its name, in any spelling, selects
no departure and merges no trip. If departures are unresolved, the message adds that the trip must be none of them. An undated row
for a name that looks free was rejected, because the import does not compare all dates that it would decide.

**Test.** `PrintedRowTests`: `printsSeparateRowsThatDecideNoLoadedDate` and `printsASeparateRowWithANameThatNoOtherRowHas`.

**Cost.** More rows. The leading trip of a former merge needs them with each import, until one passes `--reset-omitted` instead.
