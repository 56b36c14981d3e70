# A respelled `service_id` withdrew a running train

**Found by** a model-run test of clients and input files. A spreadsheet had turned `007` into `7` or `007.0` in one file,
and the import exited with 0.

**Cause.** Only a removed date was checked for a similar id.

**Fix.** A trip's unknown service and an added service that no trip uses are checked too, and an unknown id such as
`1.23457E+13` is an error.

**Test.** `GtfsImportTests.refusesARespelledServiceId`.

**Cost.** None.
