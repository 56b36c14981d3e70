# After a move to a larger compartment, a party no longer fitted the one that it bought

**Found by.** A model-run test.

**Symptom.** A compartment of two was moved to one of four. The move back, and an exchange, then asked for four berths. The manual's ledger missed the two added berths.

**Cause.** The current seat count was the next minimum.

**Fix.** From version 8, a line that `Reaccommodate` enlarges stores the requested count, which moves and exchanges ask for. `GetBooking` and `GetManifest` return it after everything that 0.3.0 reads. The ledger counts `BOOKING_REACCOMMODATED`.

**Options.** Storing the count of every sale would shrink compartments that were paid for: a request without a count has the count 1. A new field in `LineTerms` would break the decoders of 0.3.0.

**Test.** `CompartmentTests.partyThatAMoveGaveALargerCompartmentStillFitsTheSizeThatItBought`, and the naive model.

**Cost.** No stored bytes: the count uses spare bits of the line's terms. A swap still keeps a line's seat count.
