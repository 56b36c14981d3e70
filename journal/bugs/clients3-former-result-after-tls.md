# A result of 0.1 was missed if the upgrade also enabled TLS

**Found by:** a model-run test of retries, on real processes.

**How it showed:** A sale that was cancelled under 0.1.2 sold again, seconds after the upgrade.

**Cause:** No lookup saw the results of 0.1, so the request ran under its scoped id, which 0.1 had not used.

**Fix:** The [lookup of the real command](clients3-unscoped-key-sells-twice.md) finds such a result, and the request then adopts it
under its former id and leaves a used id. The lookup at the memory limit returns it too.

**Not changed:** An exchange of 0.1 with omitted fields gets `version-mismatch` instead of its receipt, because the lines that
completed its command are gone. It has no second effect.

**Test:** `KeyScopeTests.aCancelledSaleOfTheFirstReleasesGetsItsReceipt` and `aClosingOfTheFirstReleasesGetsItsResultAndThenAUsedId`;
`FormerResultTests.aSaleGetsItsReceiptAtTheMemoryLimit`.

**Cost:** That of the lookup.
