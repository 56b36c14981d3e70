# The verdict said that sales ran while partitions refused them

- **Found by** a model-run check of the fix for [free blocks](engine-free-blocks-exceed-memory-limit.md).
- **Symptom.** At a utilization of 0.70, sales got `MEMORY_FULL`, while `status` and the dashboard said "Sales are running." without a warning. The manual said that 28 GB hold about 19 GB.
- **Cause.** The verdict knew only the pressure on all partitions. The manual's figure left out free blocks.
- **Fix.** `ReplicaHealth` has the number of full partitions. The summary names the exception, and a warning has the number. The manual has a table that is calculated from `MemoryLimit.computeFootprint`.
- **Rejected.** Reporting `MEMORY_FULL` says that all sales have stopped, although one partition of 256 may be affected. Clients of commit 8a3e90a cannot decode a new state.
- **Test.** `CapacityLimitTests.verdictReportsPartitionsThatRefuseSales`.
- **Cost.** Four bytes at the end of a status, which earlier clients ignore.
