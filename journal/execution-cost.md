# The cost of a command

## Problem

A command took 3.6 to 4.4 µs on a 2 GB state, against an estimate of 0.5. That bounds replay and throughput.

## Method

The benchmark's log was recorded once and replayed, with the checksum of all replies compared. The machine (32 vCPUs,
load average 30 to 110) has no performance counters, and identical runs differed by 20%. So versions were loaded into one
JVM and alternated on one thread every 50,000 commands, by CPU time. That resolves about 2%. Gains below are from that
method unless they name a worker count.

## Roofline

| Quantity, from a C program on 1 GB | Huge pages | 4 KiB pages |
|---|---|---|
| Dependent load | 290 to 350 ns | 450 to 590 ns |
| Independent load in a tight loop | 13 ns | 25 ns |
| First touch | 3.9 to 4.2 s/GB | 0.6 s/GB, probably of pages that the host still backed |

A command touches about 33 cache lines (counted from the layout), so memory costs at least 0.45 µs. The wrong guess was
that the rest is small. With the whole state in the cache a command still took 1.3 to 1.9 µs, in a flat profile: parsing
57 ns, the fingerprint 44 ns, rebuilds 180 ns. An 8-instruction loop took 0.65 ns, so these vCPUs run at well under half
of an idle core's speed. The floor for this code is about 2 µs, and 0.5 µs was never within reach.

## Experiments

| Change | Own effect |
|---|---|
| The state machine lists its accesses, and a worker loads them level by level for 32 requests; details in extents; parts keep small blocks | -11 to -16% |
| `PartBuffer` for Agrona's `UnsafeBuffer`; a native directory; one row update per 8 seats; a cheaper table hash | -10 to -12% |
| Own allocator with slabs, against `malloc` | -1 to -2% |
| Arenas for slabs; prefetch before a rebuild or compaction; no rebuild when a table's holds were all purchased | -4 to -5% |
| All of these, at 2 GB | 3.63, 3.90, 3.94 µs to 2.76, 3.02, 2.92 µs; nothing on a single departure, which is in the cache |
| The final code without the group prefetch | +28 to +31% |
| Groups of 16 or 96 | No difference: the loads are bound by throughput, not latency |
| Skipping the small parts of a segment seen within the last 64 | -1 to -3% |
| Availability, 4 workers, uniform, by the same changes | 2.5 µs to 1.3 to 1.7 µs |
| Manifest: a primitive heap for a `PriorityQueue` of records | Page of 100 among 8,192 bookings: 289 to 184 µs; of 1,000: 1,030 to 707 µs |

The changes within one row were not measured apart. The manifest was the worst gap between small and large inputs among
the frequent operations; it is still linear per page, and only a sorted index would change that.

### What failed

- **Prefetching the early scheduler's waiters when they resume.** A third of its time is in resumed waiters, yet 4
  workers took 3.46 µs with it and 3.44 without, on an oversubscribed machine. The profile showed fewer misses, so it
  stayed, but its gain is unproven.
- **Skipping reference stores that do not change the field**, to avoid G1's barrier: 2.86 against 2.87 µs. Dropped.
- **JVM flags.** ParallelGC, and C2 without unrolling and strip mining, each looked up to 10% faster in separate
  processes, which is within that method's noise. Not adopted.
- **`spinCount` 0** saved about 9% of the workers' CPU time at 700,000 commands/s, and lost 5 to 16% of the hot-train
  rate. **`requestsPerWorker` 1,024** saved 7 to 20% with Zipf traffic, but lets one worker queue 3 ms of work. **A
  32 MiB window** was 20% slower. The defaults stayed.

## The allocator

`malloc` was only 5% of the time. The reason to replace it is the first touch: a huge page costs 7 to 10 ms, inside
`realloc` on a worker, and no other thread can touch a glibc arena's next pages.

| Design | Footprint for 2.90 GB of blocks |
|---|---|
| `malloc` | About 3.0 GB, estimated from the resident size |
| Size classes in slabs of 64 blocks | 3.57 GB |
| The same, lowest slab first | 3.57 GB |
| Slabs of 16 blocks (commit 7affb97) | 3.42 GB |
| Best fit with merging, in 32 arenas | 3.20 GB. Chosen. |

All booking tables grow together, so each size class was full once and then kept sparse slabs that no other size could
use. Arenas are chosen by segment key: by thread, workers would free into the arenas of installers that never allocate
again. Spare capacity rose from 1.11 to 1.26 bytes allocated per byte of state, the price of fewer reallocations and of
extents.

## Heads

At 2.3 GB the heads are 854 MB: bookings 558, stored results 126, coaches 97 and headers 34 MiB. The plan's 450 MB would
need 22 bytes per share, of which the id takes 16. A one-byte version and run-length seats would save an estimated 8%,
and the benchmark would preload more bookings instead. Moving ids to the details would make every command wait for them.
Neither was built.

## Pauses

Rebuilds and head copies are still linear in a segment's stored results. With the hot-train workload at 200,000
commands/s and no prefault thread, the slowest entries took 11 to 15 ms, about one huge page fault, as with the standard
workload. With 256,000 commands/s on one departure they took up to 100 ms. An incremental rebuild was not built.

Both are incremental now; see [tables.md](tables.md).

## A second attempt, aiming at 1.5 µs

It failed: a command still takes as long on one thread. Versions were alternated in one JVM every 250,000 commands of a
recorded 2 GB log, on 8-core virtual machines, which resolves about 3%. The same code there takes 2.0 to 3.5 µs from one
second to the next, presumably with the load on the host.

| Measurement | Result |
|---|---|
| Independent loads from C, per line | 18 to 23 ns at random; 11 to 14 ns within one page |
| A state of 57 MB instead of 2.3 GB | 1.7 to 2.5 µs, on a busier machine. Only 1 MB of cache is private. |
| Samples by instruction | 41% on the top 30, which includes the kernel's wake-ups; 47% spread over 12,700 others |
| Prefetching, with its listing | 26 to 35% |
| Compaction of tables; of details; allocation | 8%; 4%; 4% |
| Parsing, which is the only validation that a follower repeats | 1.6% |
| Waking the core thread and the workers | 9% of the engine's time |

| Change | Own effect |
|---|---|
| Own map of segment keys, loaded for a whole entry at once | Dispatcher: 259 to 209 ns. Kept. |
| A search for seats prefetches only the first coaches of its class; recent parts tracked by mask | 0 to -3.5% |
| No reference stores on the command path, to avoid G1's fence | -1 to +2% |
| One resize for all holds of a line; the id's hash cached between lookups | +4% |
| One header line, and only the holds for a purchase | -1.5% |
| Each group sorted by opcode, for the branch predictor | 0 to +2.5% |
| Groups of 64 | -2%; the hot train's rate fell by 20% |
| ParallelGC; no loop unrolling or strip mining; larger inlining limits | Within the noise of separate processes, on four machines |

All but the first were dropped: together they changed the time by +2%. The wrong guess was that removing about 5 of 25
lines and a few hundred instructions would show. No function holds enough time, and the stalls that remain would need a
prefetch instruction, which overlaps with execution and which Java does not have. What did help a replica is the
[scheduler](schedulers.md).

## Deoptimization

When a load first makes tables shrink, the compiled code meets branches that it has never seen. The hot train at 600,000
commands/s was then delayed twice, by 70 to 160 ms, in its first ten seconds, and by at most about 10 ms afterwards.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` removed both delays, at 10% more CPU time for ever, and was not
adopted. Keeping the compaction from being inlined removed only one.
