# The role `sell` could forge the result of an admin's key

**Found by:** a model-run test of the client and its roles.

**How it showed:** A seller stored a receipt under the request id and fingerprint of an admin's future erasure. The erasure
then returned 200 and erased nothing.

**Cause:** The binary protocol accepts any request id, and the caller states the fingerprint.

**Fix:** From state-machine version 4, the receipt of a keyed command that needs no admin role ends with a marker, and an
administrative command that finds such a receipt gets `REQUEST_ID_REUSED`. Results from before have no marker, so their
retries still work. Reserving a range of ids was rejected, because it would change the ids of keys in use. A seller who can
predict a key can still make it fail, or store a result for another seller's; a random UUID prevents both.

**Test:** `KeyRetentionTests.theReceiptOfASellerDoesNotAnswerAnAdministrativeCommand`.

**Cost:** One byte in each such receipt, which earlier clients ignore.
