# Extensions took the images beyond the memory limit

**Found by:** a model-run test of the memory limit.

**How it showed:** 200,000 holds were extended again and again under a limit of 27 MiB. The allocated memory settled at 1.38 times the limit.

**Cause:** An extension added an entry to the departure's expiry queue, and left the old one as stale. Queues doubled twice, and the blocks that they
freed were too small for the next queue. Extensions are admitted at the limit.

**Fix:** From format version 5, an extension adds no entry (`TimeQueue.postpone`). The same load now allocates 0.93 times the limit.

**Rejected:** Refusing extensions at the limit breaks a promise, and a partition with small free blocks would still have admitted them.

**Other commands that are admitted at the limit,** from reading the code. None adds to the images without a bound:

| Command | Adds, besides its stored result |
|---|---|
| Extension | One extension slot, when a compact hold reaches version 1,024 |
| Release, cancellation | One used id or one forward for each departure of the booking, in tables of a limited size; a smaller block for a queue that shrinks |
| Other admin commands | A definition block in place of the old one; one root for the import fence; the history of a retired departure |

**Test:** `BusyDepartureTests.extensionsDoNotGrowTheImage`.

**Cost:** The first fix searched the queue linearly: see `extension-search-stalls.md`.
