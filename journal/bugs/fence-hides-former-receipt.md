# A refused reuse of a key hid the receipt that 0.1 had stored under it

**Found by** a model-run test of leads, on real processes.

**Symptom.** After the upgrade, another request reused the key of a cancellation of 0.1 through a stale reference, and was refused. The retry of the first request then got 422 too.

**Cause.** The refusal's [fence](refused-retry-stays-unknown.md) took the request id, which was free because the receipt of 0.1 is under another one.

**Fix.** After `REQUEST_ID_REUSED`, an attempt without details looks up its former result under a random request id. No rule of the state machine changes.

**Test.** `FormerResultTests.aRefusedReuseOfAKeyKeepsItsFormerReceipt` fails without the fix.

**Cost.** One more log entry for each such refusal. A request with details is still refused while the fence is kept, since that lookup would log details that may have been erased.
