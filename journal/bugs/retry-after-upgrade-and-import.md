# A retry misses its result of release 0.1 once the definition is replaced

**Found by:** a model-run test of the upgrade.

**How it showed:** A sale was made and cancelled under 0.1.2. After the upgrade, an import retimed its train. A retry within the
result's 10 minutes then sold the ticket again, and that of a live sale got `duplicate-booking` instead of its receipt. No seat had two owners.
Release 0.1 did the same and said so, but this release's manual had omitted the limit.

**Cause:** Release 0.1 mixed the definition hashes into the high half of the request id. `FormerIds` can only use the current
hashes, since the state keeps no earlier ones.

**Open.** No fix was built. Only the low half of the id still identifies the result, and `ResultIndex` cannot search by it. A scan
would read all results of a partition for every new keyed command. What remains to try: at the end of the conversion, store
a marker under the low half of each accepted result, and refuse a command that finds only the marker. That needs a format version,
doubles the converted results, and refuses new requests for 10 minutes if a caller's ids differ only in their high half.

**Test:** `FormerResultTests.aCancelledSaleIsNotRepeatedAfterItsDefinitionWasReplaced` is expected to fail.
