# A seller can make another seller's predictable key fail

**Found by:** a model's reading of [the fix for forged results](client-forged-keyed-result.md), reproduced by a test.

**How it showed:** One token bought a seat under the booking id that another token's key `order-1` yields. The first request under that key then
got `duplicate-booking`. Through the binary protocol a seller can likewise store a result under its request id. Nothing is sold twice or lost.

**Cause:** The request id and the default booking id are a public hash of the token's name and the key, and a seller may choose any id.

**Tried:** Selling under a second derived id after `duplicate-booking`. The test below then passed, but a late retry made a second booking
(`IdempotencyKeyTests.anUpperCaseUuidOfAnEarlierReleaseFindsItsResultOrItsBooking` got 201), so it was undone. Both tests start from a booking under the key's id and no
result under the key, and need opposite answers. A refused sale is the lesser error.

**Why it stayed open until [format version 8](../key-owners.md):** Ids would have to depend on a secret that sellers cannot read and that survives a restore, so on new replicated
state. Every key would still have to be looked up under its public id, or the retries of keys that commit 8a3e90a used would sell again. A booking does
not record who made it or when, so one that a seller puts under that id equals an earlier sale whose result is gone, and must refuse the
request. A secret could therefore protect only clusters that start empty. Random UUID keys are not affected.

**Test:** `IdempotencyKeyTests.aSellerCannotMakeThePredictableKeyOfAnotherFail`.
