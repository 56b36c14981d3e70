# The time of the full test suite

**Problem.** `bin/test --full` took almost 18 minutes, and ran one thing at a time on any number of cores.

Single runs on an 8-core virtual machine, without the two browser tests. The second also has a fourth scheduler and
more tests.

| Seconds | Before | After | Change |
|---|---|---|---|
| `LogCrashTests` | 72 | 15 | Seeds in parallel. |
| `RandomFaultTests` | 20 | under 8 | The same. |
| `SchedulerEquivalenceTests` | 72 | 59 | Only the seeded half and the oracle. The runs on threads need free cores for their races. |
| Model check; jcstress | 39; 56 | 36; 63 | They now run beside other modules. |
| `SimulationTests` | 48 | 73 | Slower here, because it shares the cores and leaves two to jcstress. It uses up to 16 instead of 8. |
| Integration tests | 294 | 253 | One cluster for each four cores. |
| Peers; the archive's demo | 89; 57 | 84; 69 | None. |
| **Total** | **1,028** | **823** | |

I expected the integration tests to be mostly waiting. They are not: three clusters at once on 8 cores took 262 s,
each with its own AOT recording. Below eight cores, only the seeds run in parallel.

Parallel clusters needed a block of ports for each process, since the ports of a killed replica look free. The logs
also showed that the tests' AOT cache was empty: the recording ran out of their reduced heap, and nothing checked it.

## The critical path

With 32 cores the suite still approached 17 minutes, because a module waits for the tests of those that it depends on.

| Change | Effect |
|---|---|
| The 10,000 seeds run in `stress`, on which nothing depends | Their 200 s overlap the integration tests instead of preceding them. |
| Each module runs up to four test classes at a time | Not timed alone. The server's tests had to reserve their ports against other processes. |
| The methods of `RecoveryScenarioTests` run concurrently | 127 s became 43 s, in single runs on a shared machine. |

Compiling once and then testing all modules at once was not built. It needs several Maven processes in one tree, and would
put the tests with real timeouts beside all the others.

## The simulator created a state machine for each partition

A profile of 150 seeds had 31% of its samples in `InventoryStateMachine.create`: the engine built each partition's indexes, and a
checkpoint listed each partition's details, with a new instance. `StateMachinePool` reuses them. The same seeds took 28 s instead of 37
(three threads, one run each). The rest of the profile is flat; the largest item is the copy of a disk for the durability check, at 6%.
