# A slow commit logged each payload again

**Found by:** a model-run analysis of [stalls on a saturated disk](saturated-disk-stops-sales.md).

**How it showed:** Once commits took over a second, every payload was logged twice or more, which made the disk slower still.

**Cause:** `CommandPipeline` resent each payload that had not committed in time, also one that only waited for a disk.

**Fix:** It resends only the payloads that its own log lacks.

**Test:** `ProposalRouterTests.originResendsOnlyThePayloadsThatItsLogLacks`.

**Cost:** A scan of the undispatched entries when a payload is overdue. Not measured.
