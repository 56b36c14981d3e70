# A key from before TLS sold twice once another application had used it

**Found by:** a model-run test of retries, on real processes.

**How it showed:** After `certificate enable-tls` and the result's expiry, a second application sent another sale under the same
key. The first application's retry then made a second booking.

**Cause:** The front end tested only whether the unscoped id was in use, and then executed the request there. That stored the second
application's rejection, which the first one took as proof that the id was not its own.

**Fix:** `FormerIdSubmitter` sends the real attempts as lookups, for each former scope and spelling of a key. They store nothing, and
ignore a result with another fingerprint, also one that an earlier build stored. A used booking id counts unless that result is the sale's receipt.

**Open:** Once the fingerprint is gone, the state is the same whichever application made the sale. So the second one gets
`duplicate-booking`, with the first one's reference; accepting it would also accept the late retry.

**Tried:** Ignoring the used booking id in the lookup. The second application could then sell, but the first one's late retry made a second booking, in three
tests of `KeyScopeTests`, so it was undone. No complete fix is possible: a request without TLS names no application, so two applications that send one body under one key
leave the same log. Different bodies could be told apart only by a fingerprint kept with every booking and used id, which existing bookings lack. The reference cannot
be withheld either, since it is how the first application finds its booking.

**Test:** `KeyScopeTests.anotherApplicationsEqualKeyDoesNotMakeALateRetrySellAgain` and
`theResultOfAnotherRequestHidesNeitherABookingIdNorAUsedId`. `anotherApplicationCanSellUnderAKeyWhoseResultIsGone` is expected to fail.

**Cost:** The lookup carries the command without its details, so such a key logs a definition once more for each former id, and a load of several departures
takes one more round trip. Not measured.
