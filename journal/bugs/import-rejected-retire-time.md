# A rejected replacement counted as an expired departure

**Found by** a model-run test of imports. An edition moved a train past an operator's `retire_time`; the import exited with
0, and the old times stayed on sale.

**Cause.** `RETIRE_TIME_PASSED` also means that the retire time precedes a stop time, but the loader took it to mean that
the departure had expired.

**Fix.** The plan checks the merged definition and asks for a manual decision. The rejection counts as an expiry only for a
departure that is new or off sale, and otherwise as a conflict.

**Test.** `ManualChangeTests.asksIfAnOperatorsRetireTimePrecedesTheFeedsTimes`.

**Cost.** None.
