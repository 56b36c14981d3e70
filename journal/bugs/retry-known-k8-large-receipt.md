# A receipt above 32,000 bytes was not stored

**Found by:** the design notes, confirmed by a model-run test of retries.

**How it showed:** The retry of a sale of 256 seats with long labels got `duplicate-booking`, and its key could be used for
another sale.

**Cause:** A record has a 15-bit length, and a longer result was dropped with its fingerprint.

**Fix:** From state-machine version 4 a longer result continues in further records. Their keys belong to other partitions, so
no command can find one as its own. A shorter encoding of receipts was rejected, because existing clients could not decode
it.

**Test:** `KeyRetentionTests.aReceiptThatExceedsOneRecordIsStored`.

**Cost:** Up to about 100 KB of memory for the largest receipt.
