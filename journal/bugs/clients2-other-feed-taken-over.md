# An import replaced an unrelated train of another feed

**Found by** a model-run test of clients and imports.
Two feeds each had a train 100 and stops 1 and 2. The second import reported a manual change, and `--overwrite-manual`
replaced the first feed's unbooked train.

**Cause.** The matcher took equal stop codes of two feeds for a common section.

**Fix.** A departure of another feed name is matched without a row only if it shares two station names with the train, or
either lacks names. The final check still compares codes, so a near train with translated names is asked about. Excluding
all departures under `,*,,separate,` was not chosen: it would refuse a train that both feeds list identically.

**Test.** `ReusedIdentifierTests.keepsAnUnrelatedTrainOfAnotherFeedWithTheSameNumberAndStopIds`.

**Cost.** A train that two feeds list with the same codes but other station names needs a row.
