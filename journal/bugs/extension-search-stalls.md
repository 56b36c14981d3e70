# Extensions on a departure with many holds stalled other sales

**Found by:** a model-run test of the fix in `extensions-exceed-memory-limit.md`, which caused it.

**How it showed:** A departure with 1,040,384 holds served 400 to 776 extensions a second, and a hold on another departure waited up to 2.2 s.

**Cause:** To keep the expiry queue from growing, an extension searched it linearly for its old entry. The search began at the end of the heap, and
the holds that clients extend are at its start.

**Fix:** From format version 5, an extension leaves the heap alone. When the old entry is due, `TimeQueue.poll` moves it in place to the hold's expiry
time, in logarithmic time. A stale entry of a reused slot moves too, and equal entries merge, so the cost is amortized logarithmic. Nothing is allocated,
and only the image and the log decide what moves. The same load now gets 212,000 extensions a second, and the other hold waits up to 11 ms (one run).

**Rejected:** A search from the root is still linear for a hold of median age. Compaction before the block doubles is linear for each extension when the
block is nearly full of current entries, unless the block grows. A heap index in each share has no room in its slot.

**Tests:** `BusyDepartureTests.extensionLeavesTheExpiryHeapUnchanged` fails without the fix. `extendedHoldInReusedSlotExpiresOnTime` covers the moves.

**Cost:** The command or sweep that passes a hold's former expiry time pays for the move, and queries visit the entry until then.
