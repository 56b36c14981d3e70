# Five simulator seeds that still fail

Finder: the simulator, in 100,000 seeds at `666e3b82`. Each has a test in `SimulationTests` that is expected to fail.
No fix was attempted, for lack of time. No trace reports damaged details. All five fail at `18c5dd31` too.

| Seed | Observed | Hypothesis, not confirmed |
|---|---|---|
| 150009353 | Three replicas, the leader's disk hangs, 163 ms of extra latency. Replica 3 restarts and chooses a transfer of 1.1 MB although it lacks 1,488 bytes of log. It receives 215 KB in 60 s, and nothing commits. | `Rejoin.plan` suspends the log for a transfer even if the majority needs it. It should resume the log when commits stall. |
| 150083408 | Five replicas, two with hung writes, three with slow disks. Two restarted replicas alternate between replay and transfers that fail with "no peer holds the snapshot". | The same suspension: a snapshot's marker cannot commit without these two logs. |
| 150032267, 150074683 | Seven replicas, some with hung writes, 470 ms of extra latency. The log commits, but each probe command ends with `OUTCOME_UNKNOWN` after 5 s. One or two replicas skip once per round trip. | The leader's window of a few KiB queues commands for longer than the timeout, perhaps behind entries that the recovering replicas request. |
| 150092503 | Replica 5 skips a read of details at 8.826 s, and its transfer does fail. It replays, and has stored a checkpoint by 8.866 s. The violation names no wrong value. | A false positive: `ReplicaChecker.expectTransferFailure` samples `isServing` once per tick, and the replica serves again between two samples. The checker should observe the failure itself. |

A lead from reading the code: `DetailsFetcher` splits a refused fetch without raising `Transfer.activeFetchCount`.
