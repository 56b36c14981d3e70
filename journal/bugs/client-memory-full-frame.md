# At the memory limit, an invalid neighbour cost a retry its result

**Found by:** a model-run test of the client.

**How it showed:** The retry of an applied purchase failed with `MEMORY_FULL (not applied)` when it shared a frame with a
forbidden command.

**Cause:** The replica looked up stored results only if every refused request of the frame was refused for memory.

**Fix:** Such a frame is answered with only its forbidden and malformed requests. The client sends the others again, and they
get their lookup.

**Test:** `CapacityLimitTests.retryAtTheMemoryLimitIsAnsweredBesideAMalformedRequest`.

**Cost:** One more round trip for such a frame.
