# Two editions returned a cancelled stop to sale

**Symptom.** An operator cancelled stop C. An edition without C loaded with the note "keeps the cancellation of an operator". The next
edition had C again, and tickets from C were sold.

**Cause.** A cancellation holds stop indexes, so it ends with its stop.

**Fix.** An edition that removes a cancelled stop needs a decision, as one that removes the first or last stop does: reinstate the stop, or
pass `--overwrite-manual`.

**Test.** `ManualChangeTests.asksBeforeRemovingACancelledStop`.
