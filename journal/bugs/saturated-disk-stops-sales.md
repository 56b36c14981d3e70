# A saturated disk stopped sales for seconds

**Found by:** the rejoin benchmark with 500 bytes of details for each ticket, on one shared disk.

**How it showed:** At 200,000 commands/s, every run had seconds without a sale.

**Cause:** The details' short writes lost to the log's long ones. At the limit, an append wrote all 64 MiB of buffers, and execution
waited for that and for a backlog of 128 MiB. A checkpoint that scanned for garbage never backed off, because the scan was part of its timed step.

**Fix:** Both stages free room in steps of 4 MiB, the backlog is at most four windows, and the details get long writes while they are behind.
The scan is a task of its own. [Resent payloads](resent-payloads-slow-the-disk.md) made the stalls longer.

**Open:** Sales still slow down to what the disk sustains; see [what the fixes cost](../cost-of-fixes.md).

**Test:** `DetailsPipelineTests.capacityReturnsBeforeTheWholeBacklogIsStored`, `FileDetailsStoreTests.appendAtTheLimitWaitsForOnlyOneBuffer`
and `CheckpointerTests.slowStepPausesTheCheckpoint`.

**Cost:** One sync for each buffer of details instead of one for four. Not measured by itself.
