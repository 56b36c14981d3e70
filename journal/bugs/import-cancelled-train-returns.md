# import-cancelled-train-returns

**Cause.** A stored cancellation and an exemption for recurring trains silenced the question.

**Fix.** An answer holds only for its candidates, so each nearby addition asks again.
