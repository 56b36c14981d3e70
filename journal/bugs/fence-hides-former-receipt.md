# A refused reuse of a key hides the receipt that 0.1 had stored under it

**Found by** a model-run test of leads, on real processes.

**Symptom.** After the upgrade, another request reused the key of a cancellation of 0.1 through a stale reference, and was refused. The retry of the first request then got 422 too.

**Cause.** The refusal's [fence](refused-retry-stays-unknown.md) took the request id, which was free because the receipt of 0.1 is under another one.

**Tried and undone.** After `REQUEST_ID_REUSED`, an attempt without details looked up its former result under a random request id. That fixed this case, but a model-run
check found two worse ones. Above the memory limit, another sale under a used key got `duplicate-booking` with the first sale's reference, with no upgrade. Under
the key of a list of 0.1, a `PUT` got 201 without being applied, and another list loaded a departure.

**Open.** Nothing applies twice, and the refusal ends with the fence. `FormerResultTests.aRefusedReuseOfAKeyKeepsItsFormerReceipt` is expected to fail.
