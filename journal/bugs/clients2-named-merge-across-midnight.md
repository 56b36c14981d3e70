# Rows merged the listings of different nights

**Found by** a model-run test of clients and imports.
A daily night train with a section on the next service date was loaded on no date, or with the later stops of the
previous night, so that a ticket arrived before it departed.

**Cause.** Trips of one name and service date were merged at any distance in time, and nothing checked the result.

**Fix.** Trips that are 12 hours or more apart are never merged, and a merge whose times decrease is refused. A group that
cannot be merged is reported if any of its trips is imported; before, only the failing pair counted. On the first date that
is read, which is never imported, a section whose train starts earlier is dropped.

**Test.** `NamedMergeTests.mergesTheListingsOfEachNight` and `refusesAMergeWhoseTimesDecrease`.

**Cost.** On a feed's first date such a section has no train, and needs a name of its own.
