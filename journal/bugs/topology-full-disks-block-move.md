# Voters with full disks could not move to larger machines

**Found by** a model-run test. The change stayed in `learning`, and sales stayed stopped.

**Cause.** A learner withheld its consent while it refused sales, which it also does when the voters' disks are full.

**Fix.** The consent depends on the learner's own disk, as on its own memory. The status names both among the things that a change waits for.

**Test.** `RemovalScenarioTests.votersWithFullDisksMoveToLargerMachinesAndSalesResume`. **Cost.** None.
