# Holds overwrote the id of a purchase that commit 8a3e90a had cancelled

**Found by:** a model's reading of [the fix that gave purchases their own ring](retry-used-id-overwritten.md), reproduced by a test.

**How it showed:** A `Buy` was cancelled under state-machine version 3. After the upgrade and a million holds on its departure, its repeat was
purchased again.

**Cause:** Version 3 wrote holds and purchases to one ring, and version 4 went on overwriting that ring with holds.

**Fix:** An entry does not say which kind it is. From version 5, a ring that an earlier version began is frozen when it is full, and holds
start a new one, whose count has a flag. Moving its entries to the ring of purchases was rejected, because its holds would overwrite later
purchases there.

**Test:** `BookingHistoryTests.holdsDoNotOverwriteTheIdOfAPurchaseThatWasCancelledUnderTheThirdVersion` fails without the fix.

**Cost:** State-machine version 5. Up to 8 MiB and their index for a departure that had used ids before the upgrade and exceeds 1,048,576.
