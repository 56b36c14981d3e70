# `NamedInventory` read its arguments after it had returned

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** A loop that reused one list and one byte array stored one passenger's details in another's booking.

**Cause:** Lambdas that run once the definitions have been read captured the caller's objects.

**Fix:** Lines, seats, ranges, line numbers and details are copied on entry, including the details of a `Purchase`, which is
encoded again after a stale reference.

**Test:** `ConcurrentChangeTests.argumentsAreCopiedBeforeTheCallReturns`.

**Cost:** One copy of the details for each request; not measured.
