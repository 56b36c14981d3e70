# After TLS was enabled, a late retry of an unguarded command applied again

**Found by:** a model-run test of retries, on real processes.

**How it showed:** A closing and a retirement from before `certificate enable-tls` ran again after 32 days.

**Cause:** A used id is a hash of the request id and the fingerprint. The test of a former id had no command, so it could not find one.
A restore and an upper-case UUID take the same path.

**Fix:** The [lookup of the real command](clients3-unscoped-key-sells-twice.md) checks the used ids. It follows an erasure's stale
reference, and covers every item of a load.

**Test:** `KeyScopeTests.aLateRetryFindsTheUsedIdOfItsFormerRequestId`, `aLateErasureFindsItsUsedIdThroughAStaleReference` and
`aLateLoadIsRefusedIfOnlyALaterItemHasAUsedId`.

**Cost:** That of the lookup.
