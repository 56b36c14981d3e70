# A retailer's new sale got another seller's receipt

**Found by** a model-run test on real processes. A regression of [operator-retailer-retry-after-no-tls](operator-retailer-retry-after-no-tls.md).

**Symptom.** After `certificate enable-tls`, a retailer's sale under `order-1` got the receipt of an equal sale that an application had made under `order-1` without TLS. Nothing was sold.
A retailer that knew another token's random UUID and request also got that receipt, once the booking had ended.

**Cause.** Retailers had begun to look in the shared scope, whose records have no owner. The only check was the seller of a live booking under a random UUID.

**Fix.** A retailer looks there only under a random UUID. It gets a sale's receipt only if the booking exists and has its name or none. If the booking has ended it gets `BOOKING_ENDED`, as a late retry does.

**Rejected.** Refusing a named key with a record from before TLS, which lets others occupy a retailer's keys. An option of `token issue` that claims those records, which is a feature.
A seller in each stored result, which enlarges all of them and does not help those already stored.

**Test.** `KeyOwnerTests`.

**Cost.** As in 0.3.0, an application that sold without TLS and then gets a `retail` token sells again if it repeats a key that is not a random UUID: nothing distinguishes that from the symptom.
A retailer's retry from before TLS or its role gets 410 in place of the receipt of a sale that has ended, and takes one more read.
