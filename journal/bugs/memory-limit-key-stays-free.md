# A key that was rejected at the memory limit stays free

**Found by:** a model-run audit of earlier reports, on real processes.

**How it showed:** At the limit, a keyed purchase got `version-mismatch`. Later a sale under the same key got 201 instead of 422, and the purchase's
retry 422. Nothing was applied twice.

**Cause:** At the limit, a [permanent rejection](retry-memory-limit-rejection.md) is answered but not stored.

**Open:** There are three possible answers, and the other two are worse. Storing the rejection lets any seller grow a state that is past its limit.
`MEMORY_FULL` says "not applied" to the late retry of an applied command, whose rejection is the only evidence of its effect, and that cannot be told from this request.

**Test:** `KeyRetentionTests.aKeyThatWasRejectedAtTheMemoryLimitRefusesAnotherRequest` is expected to fail.
