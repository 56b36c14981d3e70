# Ids that are equal modulo 32 could relay a payload without end

**Found by** a model-run reading of the code. It was not run on real processes.

**Cause.** Such ids share a bit of the relay mask. A gateway with that bit relayed to the other sites' gateways, with the same bit.

**Fix.** A replica whose own bit is in the mask sends to all targets directly. Every other relay removes its own bit, so each chain ends.

**Test.** `PayloadDistributorTests.relayEndsAmongIdsThatShareABitOfTheMask`. **Cost.** Such ids still cause duplicates.
