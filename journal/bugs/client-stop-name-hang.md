# One long stop name blocked an HTTP thread for minutes

**Found by:** a model-run test of the clients.

**How it showed:** Four requests with tens of thousands of `Σ` in `from` stopped all HTTP answers, including `/livez`.

**Cause:** `String.toLowerCase` and `Normalizer` take quadratic time on some input, and nothing limited its length.

**Fix:** The records refuse a stop, class, coach or seat above 259 characters, which is the longest name with a call number.
Case is folded one code point at a time, since a search has 128 names.

**Test:** `NameResolutionTests.aNameBeyondTheLimitIsRefusedBeforeItIsResolved`.

**Cost:** Such a name gets 400 instead of 422.
