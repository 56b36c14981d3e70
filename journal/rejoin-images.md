# The first rejoins with images

## Problem

The first measurements of the transfer of images were worse than 0.1.2: 17 and 32 s on separate machines, and 7.4 and 8.7 s on one.
All figures here are the replica's own timeline, from the JVM's start to a complete copy, under 200,000 commands/s with 2 GB of state.
They are single runs on virtual machines whose host takes freed memory back, so that a first touch costs 4 to 5 s of processor time
for each GB. [Performance](../docs/performance.md) has the results.

## Profile

`perf` on the receiver, by thread and second:

| Time | Cause |
|---|---|
| 5 s of the 15 s of background threads, with only 2.4 of 8 tasks running | First touches. Each image had its own `malloc`, whose header faulted a huge page while the C library held its lock. |
| 6 to 11 s of processor time for 100 MB of details | 16 threads ran profiled code, and shared its counters. The loops run once for each batch, so the training had never compiled them fully. |
| The first 1 to 2 s of the backlog, on 1.2 to 1.7 cores | Workers built each departure's indexes at its first command, in the order of the dependencies. |
| 8 to 16 s of the optimizing compiler | Not reduced. |

The sources were nearly idle.

## Changes

Each row includes those above it. The outage was 8 s on one machine and 30 s on separate ones, with `--route transfer`.

| Change | One machine: images, details, complete, s | Two separate clusters: complete, s |
|---|---|---|
| Early scheduling; an outage of 121 s | | 16.8, 31.6 |
| Chain scheduling; the same outage | | 10.6 |
| The same, with the short outages | 4.5, 7.4, 10.1 | 8.2, 9.1 |
| Addresses reserved in regions of 8 images | 2.9, 4.6, 5.7 | 6.7, 7.8 |
| Indexes built by the thread that installs a partition | 3.0, 4.5, 4.9 | 7.5, 7.1; the second moved 40% more bytes, and the first had `-Xms400m` |
| Training with `-XX:CompileThresholdScaling=0.1` | 3.2, 3.9, 4.8; and 3.2, 3.8, 4.1 | |

The last change made the recording of the AOT cache slower, and was [undone](rejoin-startup.md#the-cached-profiles-did-harm).

## What failed

| Tried | Result |
|---|---|
| `-XX:Tier4MinInvocationThreshold=10` | No change |
| `-XX:+AOTCompileEagerly` | The start took twice as long, and the rejoin 9.8 s. |
| Less inlining, 8 compiler threads, `Tier3DelayOn=1`, C1 alone | 5.2 to 6.8 s against 6.9 for a replay in single runs, but 7.0 and 8.1 against 6.4 for a transfer |
| A heap of 400 MB | No change |
| After a long outage, reading only the whole image at the start of each chain (`b1d3bdd`) | 7.7, 9.9 and 9.8 s against 8.5 and 9.3, alternated. Removed. |
| Sources that never yield | Rejoin in 9.7 and 10.7 s against 11.7 and 10.3, with equal worst seconds. The rule stays for [saturated links](rejoin-survivors.md). |

A recording JVM zeroes every allocation. Once the training's images outgrew 512 KiB, which happened only in slow runs, it touched their
whole reservations, and the kernel killed it at 30 to 50 GB. The recording now reserves 2 MiB for each image.

## The interval between checkpoints

Five replicas on one disk, `rejoin --backlog 4M --window 2s` without an AOT cache, alternated:

| Interval | Worst second, % | p50, ms | p99, ms | Rejoin, s |
|---|---|---|---|---|
| 4 s | 93, 98, 82 | 27, 3.0, 3.9 | 101, 25, 70 | 10.9, 4.9, 4.0 |
| 16 s | 97, 96, 97 | 2.8, 2.7, 2.5 | 33, 36, 23 | 4.5, 4.4, 4.2 |

The trigger became 320 MiB of log, which is 16 s of the standard workload, until [checkpoints backed off](checkpoint-interval.md) on a busy disk. The p99 just after the preload was still about 93 ms in two of three runs, and is not explained.

## Garbage after a transfer

A history check filled 8 GiB disks with 5.8 GB of details files, of which under 1 GB was live. A run's garbage is counted when a command
releases its details, and a transferred replica never executes those commands, so only a purge would have collected them. The scan
that lists the missing details now counts the references to each stored run too. That check was not repeated on a disk of that size.

## The compiler

After the changes above the standard rejoin was still slower than in 0.1.2: 11.7 and 13.4 s against 7.2 and 12.9 on separate machines.
A second profile counted processor time, which the host's noise moves far less than it moves the clock. In its first 7 s the receiver's 8 cores
spent 12 s compiling, 11 s on first touches, 8 s executing, 7 s on other background work and 4.5 s on the network.

The earlier trials of compiler options had been judged by single wall times, and that was wrong. Single runs again, by processor time:

| Options | Optimizing compiler, s | Last image to complete, s | Workers afterwards, cores |
|---|---|---|---|
| Default | 15.1, 15.7 | 2.4, 2.5 | 0.8 to 1.2 |
| **`InlineSmallCode=600`, `FreqInlineSize=100`** | 5.7 | 1.5 | 0.9 |
| Those, with few loop optimizations and no escape analysis | 5.5 | 1.7 | 0.9 |
| Few loop optimizations alone | 13.1 | 2.0 | 0.9 |
| `CompileThresholdScaling=5` | 6.8 | 3.0 | 1.2 |
| C1 alone | 0 | 1.5 | 1.3 to 1.5 |

**Latency settled 2 to 3 s after the backlog** because of one class. The first snapshot initialized `UndoLog`, whose use every
write inlines, so the JVM discarded all compiled execution code at once; `-Xlog:deoptimization` showed 50 such traps within 10 ms. The class is now
initialized with `Image`. In the next nine rejoins that the generator measured, the probes' criterion was met within 0.1 s of completeness.

**Execution was compiled only once the backlog ran,** since few commands are runnable before the last image. Lower thresholds for the
engine and the inventory let those few trigger it. Three alternated runs each, on a state that grew meanwhile:

| Separate machines | Last image to complete, s | Complete, s |
|---|---|---|
| No cached profiles | 1.7, 1.6, 1.5 | 5.3, 5.8, 5.6 |
| Cached profiles | 2.0, 1.8, 1.5 | 5.6, 6.1, 6.3 |
| Thresholds scaled by 0.05 | 0.9, 0.8, 0.8 | 5.1, 5.0, 6.2 |
| **Both** | 0.9, 1.0, 0.9 | 4.5, 5.5, 6.2 |

On one machine the profiles alone gave 2.5, 2.7, 2.8 and 2.9 s against 3.1, 3.3, 3.3 and 3.5. Scaling every method's thresholds by 0.1
took 11 s in its one run. The packages of the details' loops, which took 3.4 s of processor time in profiled code, were added to the
scaled ones without a run of their own.

## The rest of the receiver

| Change | Gain by itself |
|---|---|
| Read the checkpoint from the start of the process (`ChainLoader`) | The first second's idle cores fell from 3.5 to 1.6 of 8, together with a [faster start](rejoin-startup.md). The gain in time was within the noise. |
| Merge the missing details' ids by windows of a bitmap instead of a priority queue | With an empty disk, the details took 4.3 s instead of 5.8, and the background threads 0.6 cores instead of 1.3. |
| Recount garbage in a later checkpoint, and not during the transfer | 2 of the background threads' 7 s on one machine |
| Count a byte of log as three of state when choosing the route | A replay executed about 0.9 million commands/s, or 90 MB/s of log, and a transfer moved 300 MB/s. After an outage of 40 s a replay took 18 s. |
| Verify a restored checkpoint on six threads | Not measured alone. On one thread, the images of an old disk were loaded after 6.4 s. |

| Tried | Result |
|---|---|
| 4 tasks on each source instead of 2; 14 loading tasks instead of 8 | 2.8 and 2.6 s against 2.6 on one machine, whose disk was the limit |
| Sources that yield only 10 ms later, or never | With tickets: 7.2, 7.9 and 10.8, 7.0 s against 7.5, 6.4; worst seconds of 97, 86 and 95, 88% against 94, 93 |

**With tickets the rejoining replica fell behind the leader's tail** up to three times in one transfer, and did not vote for a second each time.
A second skip then cost a further checkpoint, 2.4 to 3.3 s, so a replica that already has a gap now pulls up to 112 MiB instead. Three remedies
for the lag itself failed: a queue of 15 ms instead of 80 for the transfer's requests, a lower priority for the background threads, and
pausing the transfer while the log lags. The first runs of each looked good, and the repetitions did not. The lag ended with two
other changes, which were not told apart: [a smaller AOT cache](rejoin-startup.md#the-cached-profiles-did-harm), and
[relaying only around a slow path](uneven-links.md). Nine rejoins after them had none, but on slower machines, after an outage of 121 s,
all three rejoins skipped a second time, and took 13.3 to 13.8 s.

| Next attempt, on those machines | Skips | Complete, s |
|---|---|---|
| The leader keeps its tail for a follower that is about to skip, and the transfer pauses while the log is pulled (`ebffd20`) | 2, 4 | 19.6, 18.6 |
| The tail alone | 3 | 16.0 |

The pause was removed. The tail stayed, because one log showed a follower behind it 47 ms after its skip, but it has no measured gain, and the last
run's machines were slower again. Its first version also kept 64 MiB for a paused follower, which a test caught. Why the follower
cannot keep up is still open.

**The probes' p99 settled late** in three of five standard rejoins on separate machines, 7 to 21 s after completeness. The first suspect was the recount
in the replica's first checkpoints, which took 10 s each in the worst run. But a profiled run had the same recount, at one core, and settled at once.
The whole cluster's p99 had risen in all three, once from a minute before the restart. No run of 0.1.2 showed it. All five stored a checkpoint
every 4 s, and they were not repeated with 16 s. This is open too.

## Limits

- On separate machines the receiver's processors are the limit. A rejoin needs about 33 s of processor time, a third of it for first
  touches, so 8 cores need over 4 s. Each image ends inside a huge page, which makes 1,050 MB of images touch 1,400 MB; giving those ends
  to the indexes would save at most 1.4 s of processor time, and was not built.
- On one machine the disk is the limit: the receiver reads 1.25 GB and writes what it receives, and the sources read three
  bytes of details for each live one, beside five logs.
- Details are fetched only after all images, because their ids come from the images. Overlapping them would help neither limit.
- A transfer never ends if every attempt overwrites more than the sources may retain. The limit grows with the images, and each attempt
  keeps the partitions of the last, but nothing guarantees progress on a link that is slower than the state changes.
- Damaged details take a replica out of every quorum although its log is intact. Fetching only the lost details would avoid that.

## A restore that mixes files

In seed 30096054, an old copy was restored over a directory, which left a newer manifest beside a shorter details file. The transfer
reused that file without reading it, and the replica counted as a complete copy. The damage was found while three others of the seven had
old disks, so no leader was elected. A directory that is detected as a copy now has all its extents verified at the start. The cost, one
read of the state, was not measured. Any change alters what a seed does, so that seed's passing proves little; `ReplicaStorageTests` has the case.
