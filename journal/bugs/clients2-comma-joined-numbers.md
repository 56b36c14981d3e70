# A listing numbered "412,413" counted as different from train 412

**Found by** a model-run test of clients and imports.
The coupled section loaded as train 412413 beside 412, and both sold the same seat.

**Cause.** The two numbers were joined as thousands groups before the digits were compared.

**Fix.** If every group has three digits, the comparison of a feed's trips gets the text with its separators. The name stays
412413, so loaded departures and compositions are unaffected. `1,200` remains one number.

**Test.** `ReusedIdentifierTests.refusesAListingWithTwoNumbersThatResembleThousandsGroups`.

**Cost.** Coupled trains with six-digit numbers that are written in groups and share one need a decision.
