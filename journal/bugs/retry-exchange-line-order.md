# An exchange with another order of lines got the first receipt

**Cause:** The fingerprint had only the mask of the line numbers.

**Fix:** Its extension covers their order. See [the rule for retries](../retry-records.md).

**Test:** `KeyRetentionTests.anExchangeWithAnotherOrderOfLineNumbersIsAnotherRequest`.
