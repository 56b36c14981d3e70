# `status` said that cancellations work while they were refused

**Found by** a model-run test of the operator's tools.

**Symptom.** After cancellations had used up the margin of 3% above the memory limit, the next got 503 `memory-full`, while `status` printed "reads and cancellations work".

**Cause.** Both memory pressures map to `SalesState.MEMORY_FULL`, whose description was true only of the lower one.

**Fix.** The description states the margin, so it is true of both. A second state was rejected, because earlier releases cannot decode its ordinal. It costs nothing.

**Test.** `HealthTests.memoryLimitDoesNotClaimThatCancellationsAlwaysWork` fails without the fix.
