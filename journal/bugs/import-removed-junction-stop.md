# Removing the junction of two departures stopped the imports of their date

**Found by** a model-run test of imports. The cluster had one trip as two departures, and an operator removed their common stop from
one. The unchanged feed then reported one as withdrawn or ambiguous.

**Cause.** `Sections.cutTrain` divided a trip only where the current stops meet.

**Fix.** Otherwise it divides the trip where both parts have the recorded hashes. It does not if either departure is withdrawn or they
share a section, since one may have taken over the other's seats.

**Test.** `ManualChangeTests.keepsBothDeparturesOfATripWhoseJunctionStopWasRemoved`.

**Cost.** None. An edition that changes such a trip still needs a decision.
