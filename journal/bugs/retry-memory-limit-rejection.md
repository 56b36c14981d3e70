# A rejection at the memory limit was not final

**Found by:** a model-run test of retries.

**How it showed:** At the limit, a purchase that overtook its extension got `version-mismatch`. Its retry under the same key
later succeeded.

**Cause:** At the limit a command only looks up its result, and otherwise gets the rejection that the state implies, which is
not stored. Some of those rejections can cease to hold.

**Fix:** From state-machine version 4 a lookup gives only rejections that hold for ever. A version above the current one, a
hold that is not yet purchased and an unknown booking give `MEMORY_FULL`. Storing the rejection was rejected, because a
client could then grow a state that is past its limit.

**Test:** `KeyRetentionTests.aRejectionThatCanCeaseIsNotGivenAtTheMemoryLimit`.

**Cost:** Those three cases are 503 instead of 404 or 409 while memory is full.
