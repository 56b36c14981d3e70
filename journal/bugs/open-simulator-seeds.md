# Five simulator seeds that failed

Finder: the simulator, in 100,000 seeds at `666e3b82`. All five fail at `18c5dd31` too. They now pass, and each has a test in `SimulationTests`.

| Seed | Cause |
|---|---|
| 150009353 | [A transfer suspended a log that the majority needed](transfer-suspends-needed-log.md) |
| 150083408 | [Every transfer asked the same hung peer](hung-peer-asked-for-snapshot.md) |
| 150032267, 150074683 | [Repeated markers filled the leader's queue](repeated-markers-delay-commands.md) |
| 150092503 | [A false positive of the checker](checker-misses-failed-transfer.md) |

A lead from reading the code was a bug too: [split fetches starved the log](split-fetches-starve-log.md).

With these fixes, the 65,000 seeds from 160,000,000 passed; the last 45,000 of them ran on the code of `0e86b263`. A patched build that resumes
an eligible log without waiting for a stall passed the 4,000 seeds from 161,000,000. On real processes, a model-run check saw the first case sell after 4 s instead of 30 s; it had no targeted test of the others.
