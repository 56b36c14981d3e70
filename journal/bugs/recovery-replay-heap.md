# A replay exhausted the heap after a quiet period in the log

**Found by.** A model-run test of recovery.

**How it showed.** A replica that had stopped on an idle cluster, and then missed 2.9 GB of log, exited with
`OutOfMemoryError` within 10 s of each start.

**Cause.** `LogPuller` sizes a stripe by the latest entries. After small ones, a stripe covered gigabytes, the source
cut it short, and the remainders were fetched with no memory limit.

**Fix.** A remainder needs room in the buffer too, unless it is the next entry and the consumer has none left. Exempting
the next entry alone would not do: that index advances on arrival, so the chain of remainders would still run ahead of
execution.

**Test.** `LogPullerTests.remaindersOfOversizedStripesStayWithinTheBuffer` fails without the fix.

**Cost.** If later stripes fill the whole buffer, the entries before them arrive one request at a time; not measured.
