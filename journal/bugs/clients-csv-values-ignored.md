# Rows above the header and values in an unnamed column were ignored

**Found by** a model-run test of clients and input files. A sorted `calendar_dates.txt` lost a cancellation, and a
composition lost its date.

**Cause.** Lines above the header were skipped unread, and a column without a name counted as a remark.

**Fix.** A line above the header with a value in each required column is an error, and so is a value in an unnamed column of
an operator's file. So is a `weekdays` without a day. An interval of `frequencies.txt` without a start gives a warning.

**Test.** `GtfsImportTests.refusesARowAboveTheHeader`, `RollingStockTests.refusesAValueInAColumnWithoutAName` and
`refusesWeekdaysWithoutADay`.

**Cost.** A title with a cell in every required column must be deleted.
