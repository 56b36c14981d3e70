# A key that was reused with another order of `line_numbers` got the first receipt

**Found by:** a model-run audit of earlier reports, on real processes.

**How it showed:** An exchange of `[0, 1]` was followed by one of `[1, 0]` under its key. That asks for other stops, but got 200 instead of 422.

**Cause:** The fingerprint had only the mask of the numbers.

**Fix:** It includes the order if that is not ascending and a line inherits a stop. All other fingerprints stay as they are stored.

**Test:** `KeyRetentionTests.anExchangeWithAnotherOrderOfLineNumbersIsAnotherRequest`.

**Cost:** A retry of such an exchange across the upgrade is refused instead of answered. Looking up the former fingerprint too would
bring the bug back, since it is that of the ascending order.
