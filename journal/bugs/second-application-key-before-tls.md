# A second application got the first one's reference

**Cause:** Once its result was gone, only the booking id showed a sale from before TLS.

**Fix:** The sale's record has its fingerprint. See [the rule for retries](../retry-records.md).

**Test:** `KeyScopeTests.anotherApplicationCanSellUnderAKeyWhoseResultIsGone`.
