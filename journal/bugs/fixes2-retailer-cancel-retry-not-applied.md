# A retailer's retry of a cancellation said that it was not applied

**Found by** a model-run test on real processes. A gap in the fix of [fixes-retailer-reads-plain-key](fixes-retailer-reads-plain-key.md).

**Symptom.** A cancellation from before `enable-tls`, repeated with a `retail` token, got 410 with the outcome `NOT_APPLIED`.

**Cause.** A retailer got no result from the shared scope once the booking had ended, which a cancellation always causes.

**Fix.** Only a sale's receipt is withheld, and its outcome is then `UNKNOWN`. A change states the booking's reference, and gets its result.

**Test.** `KeyOwnerTests.aRetailerFindsTheResultOfItsCancellationFromBeforeTls`.

**Cost.** A retailer that knows another's random UUID, reference and body gets the receipt of that change once the booking has ended, since no record names the seller then.
