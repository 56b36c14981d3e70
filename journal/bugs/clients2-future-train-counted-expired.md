# A future train was skipped as past its retire time

**Found by** a model-run test of clients and imports.
With `--retire-after 1h`, a sleeper that stays 90 minutes at its last stop was not loaded, and the import exited with 0.

**Cause.** The retire time counted from the arrival, and so preceded a stop time. The cluster rejects that with the same cause
as a time in the past.

**Fix.** The retire time is at least the departure time of the last stop.

**Test.** `GtfsImportTests.schedulesNoRetirementBeforeTheDepartureTimeOfTheLastStop`.

**Cost.** None.
