# A retry with a quoted key sold again

**Cause:** The quotes were removed, but the escapes stayed in the hashed text.

**Fix:** `IdempotencyKey` unescapes it, and the former spellings are looked up first. See [the rule for retries](../retry-records.md).

**Test:** `KeyScopeTests.aQuotedKeyIsUnescaped`.
