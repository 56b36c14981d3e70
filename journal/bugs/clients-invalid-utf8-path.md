# Escapes that were not UTF-8 made two trains one departure

**Found by:** a model-run test of the clients.

**How it showed:** Loading `%C51` replaced the departure that had been loaded as `%D61`.

**Cause:** The HTTP router decoded both to U+FFFD.

**Fix:** A request target that is not UTF-8, raw or escaped, gets 400. So does one with an unescaped `#`, which dropped a
call number. JSON strings and `Limits.checkText` refuse an unpaired surrogate, which was stored as `?`.

**Test:** `StrictInputTests.escapesMustBeUtf8`, `RequestTargetTests` and
`NameResolutionTests.textThatUtf8CannotStoreIsRefused`.

**Cost:** One more pass over the target and over each label; not measured.
