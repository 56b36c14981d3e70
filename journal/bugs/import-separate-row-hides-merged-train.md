# A false `separate` row hid a merged train

**Found by** a model-run test of imports. Undated rows merged the trips of a booked departure of release 0.1 under another name, and a
row declared that departure separate. Its seat sold again. This was a regression from commit a9d7b639.

**Cause.** The row exempts the departure from the matching and the final check, and `Confirmation.findReturnedMerge` covered only
cancelled departures.

**Fix.** It covers each departure that a row excludes, including an operator's.

**Test.** `FormerReleaseTests.asksAboutASeparateDepartureWithTheCallsOfAMergedTrain` applies both printed answers.

**Cost.** A merged train that really is another one needs the printed dated rows. Those and the `separate` row are the answer to the
question, so the import accepts them even if they are false.
