# A `calendar.txt` row with a respelled `service_id` was ignored

**Found by** a model-run check of the import fixes. A service had two rows, and the second spelled `S` as `s`. The import exited with 0, and
`--close-withdrawn` closed the departures of that row's dates.

**Cause.** Only the unused services of `calendar_dates.txt` were compared with those of `trips.txt`.

**Fix.** An unused service of `calendar.txt` that runs on the compared dates is an error if a used one differs only in case or padding.

**Test.** `GtfsImportTests.refusesACalendarRowWithARespelledServiceId`.

**Cost.** A feed with such an unused service must drop or rename its row.
