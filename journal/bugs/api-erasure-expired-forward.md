# An erasure succeeded falsely once a forward had expired

- **Found by** a model-run test of the API.
- **Symptom.** Five years after an exchange, an erasure by the first reference reported a cancelled booking, and the details stayed on the other train.
- **Cause.** A used id without a forward counted as an ended booking, unless a forward had been evicted. Expiry did not count, and an empty table lost that flag.
- **Fix.** From state version 4, a departure whose first forward has reached its retention answers `BOOKING_NOT_FOUND` for such ids, before and after the sweep. It keeps
  the flag for as long as it has used ids.
- **Rejected.** Keeping forwards as long as the used ids: an older forward can then outlive a newer one on another departure, which gives the same false success.
- **Test.** `BookingHistoryTests.erasureByAReferenceWhoseForwardHasExpiredPromisesNothing`.
- **Cost.** State version 4. On such a departure, erasing a booking that did end is not confirmed either.
