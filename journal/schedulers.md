# Schedulers

## Problem

Commands must run on eight workers with the outcome of log order, under Zipf 0.99 (the busiest of 72,000 departures gets
8%), with 10% of them on several departures, in entries of only about 40 commands. Snapshots and segments that are still
loading must not stop unrelated commands.

## Design

**One mechanism for three features.** A scheduler knows only masks and a dependency count per operation. A snapshot
widens the mask of a segment's first later command. A pending segment widens the mask of its first request and adds one
dependency, which the installation resolves. Moving a busy segment between workers is an empty operation on both.

**Early.** A fixed hash of keys to workers would put the busiest departure on top of a full share of the others. Instead
a plan pins the hot segments by count, and any other segment moves for free whenever it has nothing in flight: to the
worker of its command's other keys, or else to the shortest queue.

**Late.** Each part remembers its last operation. In the first version, a finishing worker kept one successor and
offered the others for stealing.

Both use one worker per 256 requests in flight. That threshold is an estimate, and the CPU time that it saves at low
load has not been measured.

## Measurements

The real inventory with 1.1 GB in 72,000 segments; 4 million commands of the standard mix in entries of 40, dispatched
as fast as the window allowed; no replication. Every run ended with the digest of the single-threaded engine. The
32-core machine had a load average of 35 to 48 from other work, so differences under about 30% mean nothing. The runs
are in the order in which they were made, in one JVM.

| Run | Million commands/s | Dispatcher, ns per command | Workers, ns per command |
|---|---|---|---|
| Early, 8 workers, cold JVM | 0.83 | 426 | 9,224 |
| Early | 1.18 | 302 | 6,592 |
| Late, 8 workers | 1.06 | 836 | 7,030 |
| Sequential | 0.23 | 211 | 4,434 |
| Late | 1.03 | 861 | 7,161 |
| Early | 1.15 | 281 | 6,341 |
| Early, `spinCount` 5,000 | 0.97 | 341 | 7,157 |
| Early, `spinCount` 0 | 1.51 | 241 | 5,287 |
| Early, window of 1 MiB | 1.57 | 251 | 5,060 |
| Early, window of 16 MiB | 1.50 | 240 | 5,294 |

Times are wall time inside tasks, so they include preemption. The last three runs are all faster although they change
different settings, in opposite directions; the likely cause is the machine's load, and no setting was changed on their
account.

**Early became the default**, until [chain](#chain). Its throughput is not distinguishable from late's here (5.0 against 4.5 times sequential), but
its dispatcher, which shares a thread with consensus, costs a third as much: late's was busy 88% of the time, so a
faster state machine would not help it. Early's workers were equally busy to within two percentage points in every run.

### After prefetching

Both parallel schedulers now prefetch groups ([execution-cost.md](execution-cost.md)). Late takes half of a ready queue
at a time and queues all successors, instead of keeping one. The rates for each kind of traffic are in
`docs/performance.md`.

| Condition, 8 workers | Early | Late |
|---|---|---|
| Zipf 0.99 with cores free: million commands/s; dispatcher | 2.56; 194 ns | 1.94; 407 ns |
| The same with no core free | 0.64 | 1.95 |
| Zipf paced at 200,000/s: workers' CPU time per command | 5.3 µs | 4.9 µs |
| Zipf paced at 800,000/s | 4.9 µs | 5.4 µs |
| Hot train paced at 800,000/s | 5.0 µs | 7.0 µs |
| 80% multi-train, saturated (sequential: 4.2 µs) | 10.7 to 11.8 µs | 6.5 µs |

**Early stayed the default, narrowly.** It is faster on standard traffic when its workers have cores, which is the case
of replay, uses less CPU time at high paced rates, and loads the consensus thread half as much. Late is far less
sensitive to preemption and to chains across segments: in early, each link of such a chain is a message to another
worker. Early has a cliff on multi-train traffic. The comparison should be repeated on an idle machine.

**Overlap within one departure loses.** The longest dependency chain of a log bounds its parallelism. By part instead of
by segment, that bound rises only 1.4 times (35 to 48 for the standard workload, 14 to 20 for the hot train), because
there are four result parts and four booking parts. The best case is a single departure of 32 coaches with only named
seats, where it is 1.84. There early, on one worker, ran 0.54 million commands/s at 1.6 µs each. Late, which overlaps
coaches, ran 0.38 on 2 workers and 0.29 on 8 (load average 85): the tables' cache lines move between cores on every
command. So early does not split a segment.

## Wrong guesses and failures

- The design assumed 0.5 µs of state machine work per command and about 50 ns of dispatch. On this machine they were
  4.4 µs and 210 to 300 ns. The profile is led by first touches of memory: `RecordTable.find` 12%, `prefetchParts` 11%,
  `RecordTable.addSlot` 8%. The workers were 91 to 99% busy in all but the long-spinning run, so the next gain is in
  cache misses per command, not in scheduling. Five million commands per second is out of reach until then.
- The late scheduler first woke one worker per submission. Two ready commands on disjoint parts of one segment went to
  the same queue and nobody came to steal the second, so the overlap test hung. It now wakes one worker per operation.
- Early does not split one segment's parts over workers. A command declares a result part, a booking part and coaches,
  each chosen independently, so nearly every command on a split segment would need several workers. The guess that late
  would win when one departure alone exceeds a worker was wrong; see above.

## Chain

Early loses when a chain of commands crosses workers, because each link waits for one particular thread. Late has no
such wait, but pays for edges by part, and runs one link of a chain per group. Chain keeps one link per access, by
segment. A worker that takes an operation follows the links ahead while it is the only thing that a successor waits
for, so a busy segment's commands are prefetched and run together, as in early.

Speedup over `sequential` (whose rate is in parentheses) by worker count, with a 300 MB preload and entries of 512: the
median of three slices, and the worst for 8 workers. The machines have 8 cores and differ in speed, so 16 and 24 workers
show the effect of preemption, not scaling. Commit be6e3bc.

| Traffic | Scheduler | 1 | 2 | 4 | 8 | 16 | 24 |
|---|---|---|---|---|---|---|---|
| Zipf 0.99 (0.31 M/s) | `chain` | 1.0 | 2.0 | 4.0 | 6.8 (6.2) | 5.7 | 5.0 |
| | `early` | 1.0 | 1.9 | 3.6 | 5.7 (5.0) | 3.7 | 3.4 |
| | `late` | 0.9 | 1.8 | 3.4 | 5.0 (4.9) | 4.3 | 3.5 |
| Uniform (0.44 M/s) | `chain` | 1.0 | 1.8 | 3.2 | 5.8 (5.5) | 5.1 | 4.3 |
| | `early` | 0.9 | 1.8 | 3.1 | 5.7 (5.2) | 4.6 | 4.3 |
| | `late` | 1.0 | 2.0 | 3.4 | 4.9 (4.1) | 4.2 | 3.0 |
| One train gets 50% (0.28 M/s) | `chain` | 1.1 | 2.1 | 4.2 | 5.3 (4.2) | 4.1 | 4.4 |
| | `early` | 1.1 | 1.8 | 4.3 | 5.3 (3.9) | 3.3 | 3.1 |
| | `late` | 1.0 | 1.8 | 3.5 | 5.5 (4.6) | 4.2 | 3.1 |
| 80% multi-train (0.15 M/s) | `chain` | 0.9 | 1.5 | 2.8 | 3.9 (3.7) | 3.7 | 3.6 |
| | `early` | 0.8 | 1.0 | 1.5 | 3.0 (2.8) | 2.3 | 2.1 |
| | `late` | 0.7 | 1.7 | 3.0 | 5.0 (4.5) | 4.1 | 3.7 |
| Hot set moves every second (0.24 M/s) | `chain` | 0.9 | 1.9 | 3.5 | 4.3 (3.5) | 3.6 | 3.6 |
| | `early` | 1.0 | 1.9 | 3.2 | 4.7 (4.1) | 2.8 | 2.6 |
| | `late` | 0.9 | 1.8 | 3.4 | 5.1 (4.7) | 4.2 | 3.2 |

| Paced, entries of 128 | Early | Chain |
|---|---|---|
| Zipf at 650,000/s: CPU time per command, workers and dispatcher | 3.9 to 4.1 and 0.8 µs | 3.0 to 3.1 and 0.47 µs |
| Hot train at 600,000/s, early with the old tables | 4.7 and 0.66 µs | 3.3 and 0.44 µs |

**Chain is the default.** It leads or ties on three kinds of traffic, loses less than early to preemption, and uses the
least CPU time of the two below saturation, where a replica runs. Its dispatcher costs half of late's. Late wins by a
quarter at saturation when most bookings span trains, and by a fifth with the moving hot set; the cause was not
profiled. With entries of 128 the multi-train order was the reverse: chain 1.25 to 1.37 million/s, late 1.06 to 1.26.

| Tried | Result |
|---|---|
| One more worker per 64 requests, not 256 | 36% more CPU time |
| Per 1,024 | The same CPU time, and a median latency of 1.6 to 2.5 ms instead of 0.5 |
| `spinCount` 0 or 50 | No difference |
| A window of 1 or 16 MiB, hot train | +6% and -9% of the rate. 4 MiB stayed, as slack for pauses. |

At saturation, following a link is a cache miss that overlaps nothing: 4% of the time, and under 1% when paced.
