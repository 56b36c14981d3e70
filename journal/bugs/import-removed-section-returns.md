# import-removed-section-returns

**Cause.** An edition that equalled the manual stops erased the evidence of the change.

**Fix.** Each field stores its owner.
