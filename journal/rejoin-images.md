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

The last change makes the recording of the AOT cache slower: 38 s and 260 s of processor time, beside other work.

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

The trigger is now 320 MiB of log, which is 16 s of the standard workload. Tickets stay at 4 s, because each checkpoint plans only one
collection of their garbage. The p99 just after the preload was still about 93 ms in two of three runs, and is not explained.

## Garbage after a transfer

A history check filled 8 GiB disks with 5.8 GB of details files, of which under 1 GB was live. A run's garbage is counted when a command
releases its details, and a transferred replica never executes those commands, so only a purge would have collected them. The scan
that lists the missing details now counts the references to each stored run too. That check was not repeated on a disk of that size.

## Open

- The receiver touches about 2.5 GB: images, indexes and the Java heap. On separate machines that ran at 640 MB/s, and is the limit.
- Details are fetched only after all images, because their ids come from the images.
- Execution hardly starts before the last image, since multi-train commands chain the partitions together.
- The result is a regression for the standard workload: alternated, 0.1.2 rejoined in 7.2 and 12.9 s against 11.7 and 13.4 on separate
  machines, and in a median of 6.0 s against 8.8 on one. With tickets it took 20.3 s against 13.1.
- Garbage collection needs free space for the images, so it stops on a nearly full disk. It is planned only at a checkpoint, and
  checkpoints are deferred while a peer recovers. With 10 GB of tickets, all five disks of 24 GB filled during the second outage.
- A transfer never ends if every attempt overwrites more than the sources may retain. The limit now grows with the images, which
  fixed seed 30011984, but nothing guarantees progress.
- Damaged details take a replica out of every quorum although its log is intact. Fetching only the lost details would avoid that.

## A restore that mixes files

In seed 30096054, an old copy was restored over a directory, which left a newer manifest beside a shorter details file. The transfer
reused that file without reading it, and the replica counted as a complete copy. The damage was found while three others of the seven had
old disks, so no leader was elected. A directory that is detected as a copy now has all its extents verified at the start. The cost, one
read of the state, was not measured. Any change alters what a seed does, so that seed's passing proves little; `ReplicaStorageTests` has the case.
