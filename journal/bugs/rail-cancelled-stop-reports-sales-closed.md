# A train that ends early answered `SALES_CLOSED` for a wrong name

**Found by.** A model-run test.

**Symptom.** With its last stop cancelled, a sale between other stops with an unknown class, seat or stop was told that sales are closed.

**Cause.** `LineExecutor` inferred closed sales from the availability up to the last stop, which a cancellation also clears.

**Fix.** It reads the state of the line's own range. If that is cancelled or not sellable, a sale whose second line has a wrong hash gets the cause from the state machine, and cannot succeed.

**Test.** `RejectionPrecedenceTests`.

**Cost.** One more rejected command for an unknown name on a cancelled range.
