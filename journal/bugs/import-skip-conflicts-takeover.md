# `--skip-conflicts` sold the seats of a skipped departure again

**Found by** a model-run test of imports. A train that was reopened, retimed or hours away took over a section of a
departure in conflict.

**Cause.** Only trains that gained common stops near the skipped departure's old times were held back.

**Fix.** `PlanExecutor` defers every gain on the dates around a skipped departure, unless the feed confirms that departure
with both its ends. A deferred departure in turn defers only the trains near it; by dates, one decision would spread to the
whole import.

**Test.** `LoadOrderTests`, `RandomDisruptionTests`.

**Cost.** Unrelated new and retimed trains of those three dates wait for the decision too.
