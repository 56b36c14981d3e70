# A retailer's rejections filled the memory

**Found by** a model-run test on real processes.

**Symptom.** About 25,500 rejections under keys of 47 hours filled a limit of 40 MB, and stopped all sales.

**Cause.** No budget applied to a caller's stored results.

**Fix.** From format version 8 each partition has a ledger of bytes by retailer and expiry. Sweeps sum it, and a replica refuses only the retailer that exceeds [its share](../retailers.md#the-budget). In the same test, that retailer was refused after 17,457 requests, and the others sold on.

**Test.** `MemoryMonitorTests.onlyTheRetailerThatExceedsItsShareIsRefused`, `DeduplicatingStateMachineTests.aRetailerFillsOnlyItsShareOfAPartitionUntilItsResultsExpire`.

**Cost.** A scan of the partition's ledger for each command of a retailer. The sum lags by up to 30 s, also after a start.
