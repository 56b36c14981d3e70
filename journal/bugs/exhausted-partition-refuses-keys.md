# A partition without reserve refused all commands for good, and some keys on every train

- **Found by** a model-run check of the fix for [an overflowing partition](engine-full-partition-overflows.md).
- **Symptom.** A directory in which commit 8a3e90a had overflowed a partition opens. Then 20 of 3,000 HTTP sales on another train got 503 `result-store-full`, also after a
  restart. That partition refused even retirements. Nothing was applied or lost.
- **Cause.** The refusal measured the image's length, which never decreases, and not its room. A key selects the partition that stores its result.
- **Fix.** From state version 5, an image beyond that length admits a command in three cases.

  | Case | Why no allocation overflows |
  |---|---|
  | A free block holds a chunk of results, and the image has grown by at most 8 MiB more | 26 MiB remain at its end |
  | The command is administrative and adds no content, such as a retirement, and the image has grown by at most 16 MiB more | 18 MiB remain, and a retirement adds at most 8 MiB of used ids |
  | One free block has 32 MiB | That is the margin which the end of the image gave before |

  An exhausted image merges its adjacent free blocks: at a sweep after any change of its free bytes, and at a command after a change of 32 MiB.
- **Rejected.** Storing the result in another partition would hide the results that are already there. Merging in every image would change the cost of ordinary commands.
- **Limit.** An image that commit 8a3e90a overflowed, and whose free blocks are scattered, refuses until expired results and departures that retire by time leave 32 adjacent MiB.
- **Tests.** `FullPartitionTests.partitionWithoutReserveRefusesNoKeyedCommandOnAnotherDeparture` and the four tests after it.
- **Cost.** State version 5, with four bytes in the allocator's padding. A merge visits every free block, and delays the log meanwhile; not measured.
