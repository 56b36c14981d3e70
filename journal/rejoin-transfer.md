# A transfer at the speed of the disk

Unless stated, figures are from the idle machine of `baseline.md`, with five replicas at 200,000 commands/s.

## Roofline

An empty replica must write 2.5 GB before it may vote. `dd` with direct 1 MiB writes gave 1.8, 2.0, 1.9 and 1.8 GB/s from
1, 2, 4 and 12 processes, so the write takes 1.3 s, and more writes in flight only lengthen the queue in front of the
survivors' log syncs.

## Experiments

One cluster, eight rejoins in a row with an empty disk, a backlog of 400,000 commands and a 3 s window. Each row is one
run. "Serving" is the first answer, and p99 is the survivors' during the recovery; it was 8 to 14 ms before it, except
in the fifth run.

| Variant | Segments received s | Serving s | p99 ms | Worst second |
|---|---|---|---|---|
| No AOT cache (2 runs) | 4.85, 5.26 | 5.78, 5.90 | 26, 38 | 0.982, 0.972 |
| AOT cache | 4.45 | 4.80 | 26 | 0.973 |
| and no pacing (under `perf`) | 2.93 | 3.36 | 44 | 0.970 |
| and 2 writes in flight | 3.17 | 3.52 | 55 | 0.950 |
| the same with 1 write, and no saved progress | 3.43 | 4.03 | 28 | 0.985 |
| the same with 2 writes and the parallel collector | 3.18 | 3.53 | 33 | 0.978 |
| the same with G1, 3 writes, and 2 tasks for each source instead of 3 | 2.82 | 3.16 | 31 | 0.965 |

- **Pacing cost 1.5 s and bought little.** Every source sat at its floor for 0.6 to 2.2 s, and p99 was still three times
  the normal. The latency came from the open snapshot: in the profile, the sources' workers spent 3.2 CPU-seconds in
  `malloc` for copies of heads. So the first GiB of each source now yields only to 8 times the normal latency, and later
  bytes to twice the normal, down to a fifth of the ceiling.
- **One write in flight was the slowest**, and three the fastest. Three are kept.
- **The parallel collector changed nothing** outside the spread of these runs.
- **Serving too early.** In one run the survivors' p99 was 285 ms just after the recovery. The likely cause is that the
  replica accepted clients while dispatched entries were still waiting to execute. It now refuses until it has applied a
  commit index at most 50 ms old.

## Planner

Replay executed 3 GB of log in 22 s (`baseline.md`), and a transfer moved 1.4 GB/s. The planner starts from 150 MB/s and
700 MB/s. On separate machines, two lagging replicas that the majority needed chose a transfer, waited 1.5 s for a marker
that could not commit, and stalled sales for up to 5 s. The estimate now includes that wait and the single source.

## Result

Single runs with the standard backlog, at `8c9e73d`: 2.50 s with an intact disk and 3.61 s with an empty one, against
6.95 s for an empty disk at `aa5ce25`. The first byte arrived at 0.47 s. Parsing without picocli, the hash warm-up, the
batched writer and the new pacing were measured only together. The empty disk's 2.66 GB took 2.67 s, where the best
experiment above moved 2.57 GB in 2.22 s; the allocator, the JVM's flags and the host all differed, and the cause was not
isolated.

One run before the change of `checkpoint-stalls.md`, on a host that withheld much CPU time, served but kept a probe p99 of
55 to 98 ms, and never met the limit of 10.6 ms in 40 s. Which of the two causes mattered is not known.
