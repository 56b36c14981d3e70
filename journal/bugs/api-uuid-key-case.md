# One UUID in two cases was two keys

**Found by:** a model-run test of the HTTP API.

**How it showed:** A sale with an upper-case UUID as its key, retried in lower case, made two bookings.

**Cause:** `IdempotencyKeys` hashed the text as it was sent.

**Fix:** A UUID is hashed in lower case. That alone would sell twice for an upper-case key that was used before the upgrade,
so such a key is first looked up under its former id: as a stored result, and for a sale as a booking id. A key that was used
in upper case before the upgrade and is retried in lower case after it is still two keys, because finding it would cost every
request a lookup.

**Test:** `IdempotencyKeyTests.aUuidIsOneKeyInEitherCase` and `anUpperCaseUuidOfAnEarlierReleaseFindsItsResultOrItsBooking`.

**Cost:** One more small log entry and round trip for a UUID that is not in lower case. Not measured.
