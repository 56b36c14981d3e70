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

**Late.** Each part remembers its last operation. A finishing worker keeps one successor and offers the others for
stealing.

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

**Early is the default.** Its throughput is not distinguishable from late's here (5.0 against 4.5 times sequential), but
its dispatcher, which shares a thread with consensus, costs a third as much: late's was busy 88% of the time, so a
faster state machine would not help it. Early's workers were equally busy to within two percentage points in every run.

Not measured yet: other worker counts; uniform, hot-train, multi-train and moving traffic; and the gain of touching a
group of 16 requests ahead of their execution (`AccessStream`).

## Wrong guesses and failures

- The design assumed 0.5 µs of state machine work per command and about 50 ns of dispatch. On this machine they were
  4.4 µs and 210 to 300 ns. The profile is led by first touches of memory: `RecordTable.find` 12%, `prefetchParts` 11%,
  `RecordTable.addSlot` 8%. The workers were 91 to 99% busy in all but the long-spinning run, so the next gain is in
  cache misses per command, not in scheduling. Five million commands per second is out of reach until then.
- The late scheduler first woke one worker per submission. Two ready commands on disjoint parts of one segment went to
  the same queue and nobody came to steal the second, so the overlap test hung. It now wakes one worker per operation.
- Early does not split one segment's parts over workers. A command declares a result part, a booking part and coaches,
  each chosen independently, so nearly every command on a split segment would need several workers. This was decided
  by that argument, not by a measurement. Late is the choice when one departure alone exceeds a worker.
