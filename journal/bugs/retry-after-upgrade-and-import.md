# A retry misses its result of release 0.1 once the definition is replaced

**Found by:** a model-run test of the upgrade.

**How it showed:** A sale was made and cancelled under 0.1.2. After the upgrade, an import retimed its train. A retry within the
result's 10 minutes then sold the ticket again, and that of a live sale got `duplicate-booking` instead of its receipt. No seat had two owners.
Release 0.1 did the same and said so, but this release's manual had omitted the limit.

**Cause:** Release 0.1 mixed the definition hashes into the high half of the request id. `FormerIds` can only use the current
hashes, since the state keeps no earlier ones.

**Fix:** Only the low half of the id still identifies the result. From format version 6, the conversion stores an empty record under the first departure and the
low half of each accepted result (`AcceptanceMarkers`). A sale, exchange or block that finds only that marker gets `REQUEST_ID_REUSED`, also if the departure was
replaced or retired under 0.1. A live sale keeps `duplicate-booking`, which has its reference. Each refusal extends the marker to 30 days, so a caller that keeps
retrying does not sell when the 10 minutes end.

Time-based UUIDs share their low half, so a marker alone would refuse all new sales of such a caller. The front end therefore states whether the low half is
random or a hash, which holds for every HTTP key.

**Rejected on paper:**

| Option | Why not |
|---|---|
| A read that scans a partition's results, without a format version | Nothing in the state says when the last result of 0.1 expires, so keyed commands would go on paying a round trip and a scan. |
| Hashing only the low half in `ResultIndex` | Ids that share it would make every lookup linear, and the new replies still need a version. |
| Remembering the definition hashes at the conversion | It is exact for every id, but misses a replacement or retirement under 0.1. |

**Open:** The retry gets no receipt. The stored fingerprint covers the former definition's hash and indexes, and the receipt has indexes instead of names. Both need the former
definition, of which 0.1 kept no copy. For a replacement after the upgrade, the state would have to keep and serve former definitions; that was not built. With a request id whose low half
may be shared, the request still runs again.

**Test:** `FormerResultTests.aCancelledSaleIsNotRepeatedAfterItsDefinitionWasReplaced`, `aBlockIsNotRepeatedAfterItsDefinitionWasReplaced`,
`aSaleIsNotRejectedBecauseItsDepartureWasRetired`, `KeyScopeTests.aCancelledSaleOfTheFirstReleasesIsRefusedAfterItsDefinitionWasReplaced` and
`ConversionTests.conversionBeforeAnEntryOfVersionSixMarksTheAcceptedResults` fail without the fix. `FormerResultTests.aLiveSaleGetsItsReceiptAfterItsDefinitionWasReplaced` and
`aCancelledSaleWithATimeBasedIdIsNotRepeatedAfterItsDefinitionWasReplaced` are expected to fail.

**Cost:** Format version 6, so all replicas of commit 18c5dd31 must stop for the upgrade. 36 bytes and an index entry for each accepted result of 0.1, until it expires; the conversion
also builds that index. One more index lookup for each attempt of a keyed sale, exchange or block. Not measured. If the upgrade also enables TLS, another application's request under an equal key can
be refused when it is first sent within those 10 minutes, has the same first departure, and has other definitions.
