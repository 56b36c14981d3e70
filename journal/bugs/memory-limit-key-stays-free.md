# A key that was rejected at the memory limit stayed free

**Cause:** A permanent rejection was answered, but not stored. Storing it would grow a state that is past its limit.

**Fix:** Without a record of the request, the answer is `MEMORY_FULL` with an unknown outcome. See [the rule for retries](../retry-records.md).

**Test:** `KeyRetentionTests.aNewRequestGetsNoRejectionAtTheMemoryLimitAndBindsNoKey`.
