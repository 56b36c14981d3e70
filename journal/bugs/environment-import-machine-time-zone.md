# An import began on the machine's date

**Found by** a model-run test of the environment. On a machine whose date was ahead of the agency's, a withdrawn train of
the current day stayed on sale.

**Cause.** The default of `--from` used the system's time zone.

**Fix.** It uses `agency_timezone`. Yesterday's trains with times past 24:00 still need `--from`.

**Test.** `GtfsImportTests.suggestsDatesFromTodayInTheAgencysTimeZone`.

**Cost.** None.
