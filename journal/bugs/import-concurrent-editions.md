# Two imports that run together can create one train twice (open)

**Found by** a model's reading of the code, and then shown by a test.

**Cause.** Each import checks that the departures are unchanged before it loads, but a creation can only be conditional on
its own name. Two editions may give one train different names.

**Fix.** Partial. An import that has created departures lists them again, and exits with 5 if another has appeared; its
repeat withdraws the duplicate, or asks if both are booked. Until then both are on sale. A full fix needs a lock across
departures, which are in different partitions, and was not attempted.

**Test.** `LoadOrderTests.reportsAnotherImportThatCreatesDeparturesDuringTheLoad`, and
`createsOneDepartureIfTwoImportsRunTogether` as an expected failure.

**Cost.** One more listing; the time was not measured.
