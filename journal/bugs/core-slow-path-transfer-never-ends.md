# A rejoin over slow paths never ended

**Found by.** A model-run test of the core.

**How it showed.** On an idle cluster, a replica missed 12 MB, and its two paths carried 60 KB/s each. After 420 s and
50 MB it had planned 21 times, and was not ready.

**Cause.** Four streams share a path, so the first response took 30 s. A request was forgotten after 20 s, so no
response ever counted, and the timeouts, which follow the response time, never grew. Requests that had timed out were
repeated every 3 s, which asked for more than the path carried.

**Fix.** A response counts for ten minutes. The pause after consecutive timeouts doubles up to 102 s instead of 3 s, and
ends when the peer responds, disconnects or falls silent. The stall timeout of a transfer or a pull is four response
times if that exceeds 20 s.

Keeping a request in the window until it is answered was rejected, since a message may be lost without a disconnection.

**Test.** `SlowTransferScenarioTests.transferEndsAlthoughEachResponseTakesLongerThanTheStallTimeout` fails without the
fix.

**Cost.** After an outage of only the bulk streams, a source may stay unused for about as long again, at most 102 s. The
first attempt on such a path still fails, and its responses are wasted:
the original case ended after 364 s, where the paths need 100 s.
