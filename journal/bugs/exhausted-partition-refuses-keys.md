# A partition without reserve refuses some keys on every train (open)

- **Found by** a model-run check of the fix for [an overflowing partition](engine-full-partition-overflows.md).
- **Symptom.** A directory in which commit 8a3e90a had overflowed a partition opens. Then 20 of 3,000 HTTP sales on another train got 503 `result-store-full`, also after a
  restart. Nothing is applied or lost.
- **Cause.** A key selects the partition that stores its result, and a partition that has used up its reserve refuses every command that declares it. Its length never shrinks.
- **Not fixed.** No fix was attempted. Storing the result elsewhere would hide the results that are already there. Admitting results that fit into free blocks changes the
  rules of the state, and needs a bound for all allocations of a result, since an overflow stops every replica.
- **Test.** `FullPartitionTests.partitionWithoutReserveRefusesNoKeyedCommandOnAnotherDeparture`, expected to fail.
