# The manual's example was not safe to repeat

**Found by:** a model-run test of retries, which ran the example twice.

**How it showed:** The second run failed with `REQUEST_ID_REUSED`, and after 31 days it sold a second booking.

**Cause:** The example drew a random booking id beside a fixed request id. The booking id is part of the fingerprint, and the
only guard once the result is gone.

**Fix:** `NamedInventory.hold` and `buy` have forms that use the request id as the booking id, as HTTP and the command line
do. The example uses one, and the other forms say that a repeat needs the same id.

**Test:** `NamedRetryTests.aSaleWithoutABookingIdIsSafeToRepeat`.

**Cost:** None.
