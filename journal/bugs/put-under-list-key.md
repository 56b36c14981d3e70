# A PUT under a list's key got the first item's result

**Cause:** Both had the same request id and command.

**Fix:** Each item's fingerprint covers the whole list. See [the rule for retries](../retry-records.md).

**Test:** `IdempotencyKeyTests.theKeyOfAListDoesNotAnswerAPutOfItsFirstDeparture`.
