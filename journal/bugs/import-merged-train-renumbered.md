# import-merged-train-renumbered

**Cause.** Past merges were inferred from the leading trip.

**Fix.** The feed record stores the merging rows, and new trips that run together raise the overlap question.
