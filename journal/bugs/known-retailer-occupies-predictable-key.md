# A retailer occupied the booking ids of other sellers' keys

**Found by** a model-run test on real processes.

**Symptom.** After holds of 1 ms under computed ids, 20 of 20 first sales of another token got `booking-ended`. A hold that was kept was offered to that token as its own duplicate.

**Cause.** The default booking id was the request id, a public hash of the token's name and the key.

**Fix.** From format version 8 the state machine replaces it by a hash of that id and a replicated secret. A booking under the public id refuses the key only if the key can have made it. See [the design](../key-owners.md).

**Test.** `DerivedIdTests`; `IdempotencyKeyTests.aSellerCannotMakeThePredictableKeyOfAnotherFail`, which was expected to fail.

**Cost.** Up to five SHA-256 blocks more for a sale under a named key, and a receipt under a timed one has 16 bytes more, plus repeated coach labels. [The time](../key-owners.md#cost) is within the noise. An id that a seller states itself can still be occupied.
