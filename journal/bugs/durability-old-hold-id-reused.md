# A hold of release 0.1 that expired after the upgrade left its id unused

- **Found by** a model-run test of durability.
- **Symptom.** A repeat of that hold held seats again.
- **Cause.** A hold's id is recorded at its creation, which 0.1 did not do, and neither did the conversion.
- **Fix.** The conversion records the id of each hold, if the next entry has state version 4. Before an entry of version 3 it keeps the former bytes, since peers may
  have converted there under commit 8a3e90a. `restore` always records them.
- **Tests.** `ConversionTests.idOfAConvertedHoldStaysUsedAfterItExpires` and `conversionBeforeAnEntryOfVersionThreeGivesTheDigestsOfThatRelease`.
- **Cost.** State version 4. Holds that commit 8a3e90a converted stay unrecorded.
