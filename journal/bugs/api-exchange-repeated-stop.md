# An exchange changed the journey on a train that calls twice at a stop

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** On the route A, B, A, C, a ticket from the first call at A was exchanged for another seat and then began
at the second call. A ticket from the second call to the terminus grew to the whole route.

**Cause:** `NamedExchange` copied only the code of an omitted stop, which resolves to the shortest range. The test for a
whole route compared codes too.

**Fix:** Lines are completed from the booking's stop indexes, with the definitions that those refer to. An inherited stop is
a code, a call index and a call count, and matches only that exact code. With equal counts the same call is sold. If either
train calls once, the code alone decides. Otherwise the exchange is rejected and asks for `CODE#N`. Passing `CODE#N` as text
would have been shorter, but that text can be another stop's code. Receipts and manifests still show no call number.

**Test:** `NamedExchangeTests.theCallAtARepeatedStopIsKept`.

**Cost:** An inherited code no longer matches a stop's name, or a code in another case. Fingerprints are unchanged.
