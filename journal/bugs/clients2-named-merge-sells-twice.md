# Two listings with one assigned name stayed two departures

**Found by** a model-run test of clients and imports.
A night train was listed again from its second stop, on the next service date. The rows that the import advised gave both
one name, but each got a departure and sold the same seat.

**Cause.** Trips of one name were grouped by their own service date, and any two trips with rows were exempt from the search
for duplicates.

**Fix.** Trips of one name are merged if their departure dates are equal, which `NAME@DATE` sets, or if they are as close as
two trips of one number that stop an import. Only rows with two names, or two explicit dates, exempt a pair. A wider limit
was not chosen, because rows also confirm the distinct departures that one name has on adjacent dates.

**Test.** `NamedMergeTests`.

**Cost.** Simultaneous trips of one name on two dates that cannot be merged now stop the import.
