# Why a complete replica failed the rejoin criteria

## Problem

The standard rejoin [had regressed](rejoin-cold-start.md#a-regression-after-the-replica-is-complete) from 3.5 s to between 5 and 13, although the replica
was complete as early as before. The suspect was the fetch of the missed events: 64 MB/s of buffered writes, which reached the disk in bursts of 32 MB.

**Method.** `bench rejoin --backlog 10M --warm-up 5s` on 32 idle cores, with the slow probes of each second, the collector's log and the disk's counters.
Later runs also timed each stage of a slow read, and sampled the kernel function of every blocked thread.

## The suspect was wrong

| Alternated | Before | A sync after each fetched page |
|---|---|---|
| Rejoin, s | 4.97, 3.49, 2.50 | 3.94, 7.20, 21.3 |
| Complete, s | 2.70, 3.35, 2.39 | 3.80, 3.30, 2.87 |
| The limit for a probe, ms | 17, 33, 30 | 29, 17, 16 |

The limit is twice the normal p99, and it alone predicts the result. The disk has slow phases, in which it writes 350 to 400 MB/s instead of 850. A run that measured
its normal latency in one passed at once. The others allow 300 slow probes in 10 s, and had these:

| Cause | Slow probes |
|---|---|
| A stall of the receiver alone, for 50 to 64 ms, about once in each run | 85 to 160 |
| The start of the checkpoint that the peers deferred, 3 s after `complete` | Up to 50; 217 in a run on another machine |
| A slow phase of the disk during that checkpoint. Commands had a p99 of 45 to 235 ms, and up to 321 ms in such a phase of the outage, without any fetch. | 10 to 120 each second |

## The table of file descriptors

The stalls were no collections. The samples of blocked threads showed the core thread in `expand_files`, and another in `synchronize_rcu`. Linux doubles
the table when it is full, and in a process with several threads, whoever opens a file meanwhile waits for a grace period. A replica has two descriptors for
each file, and the fetch adds two files a second, so a new process now crosses a power of two soon after its rejoin. The core thread opens a file in `/proc` for a status.

The launcher now opens its highest descriptor once, while it has one thread. In a test program on a busy machine, the opens of descriptors 256, 512 and 1,024 took
22 to 38, 34 to 39 and 43 ms before, and under 0.1 ms afterwards. A start crosses the lower powers too. Every sampled rejoin had such a wait before the change, and none of three after it.
That they were the stalls of 50 to 64 ms is an inference: those runs had no samples, and the longest stall that was traced to it took 17 ms.
Growing the table from Java would cost one such wait.

## Pages of events

A page has 1 MiB, and was copied about 13 times on its way, partly into arrays that G1 allocates as humongous. In 8 s of the fetch, its source had 18 to 21 collections
against 4 to 7 on the other peers, and the receiver 10 to 12. A block now refers to the array that it was read from, and the builders reuse their buffers.
In one pair of runs with three replicas and 7 million missed commands, the source collected 5 times instead of 13 and freed 1.9 GB instead of 4.4; the receiver freed 1.8 GB instead of 2.5.
The builds also differed by other changes, and no gain in rejoin time is shown.

## A monitor for each record

In some runs the background threads used 6 to 10 cores while the details arrived, and in others 1 to 4. Those were the runs that served before their last details. While any read waited,
`PendingReads` took its monitor twice for each stored record, on 16 threads. It now copies the waiting ids once for a batch, and merges them with its records.

| A new JVM, 4 million records on 16 threads, 100 waiting reads; a busy machine | Seconds | Processor seconds |
|---|---|---|
| Before | 1.47, 1.15, 1.42, 1.72, 0.85, 0.68 | 1.4 to 6.7 |
| A binary search for each record | 0.34, 0.29, 0.24 | 2.8 to 4.0 |
| **A merge** | 0.18, 0.24, 0.26 | 1.4 to 1.9 |

## Built, and not kept

A pause after each page of six times its sync, so that the fetch yields in a slow phase. It passed one run on a busy machine, which shows no gain. The run with 21.3 s stayed slow for 8 s
after its fetch had ended, so the checkpoint matters more. The writer now syncs each block, which also ends the bursts of fetched pages.

## What stands between this and the targets

The six runs above moved 667 MB.

| Phase | Seconds | Bound, estimated |
|---|---|---|
| Until the recovery starts | 0.50 to 0.78 | 0.35 |
| From there to the first byte; it votes meanwhile | 0.48 to 0.77 | 0.15: a handshake, a probe and one commit |
| Images | 0.80 to 1.26 | 0.6 |
| Details, beside the backlog | 0.47 to 0.86 | 0.25 |

- **1.5 s** is below the disk's time on one machine. The receiver reads about 1 GB at 1.3 GB/s, and writes 667 MB at the 600 MB/s that five logs leave: 1.9 s if they
  do not overlap, after a start of 0.35 s. The standard backlog moves 1.6 times as much.
- **Details beside the images** were not built. Both phases already write 400 to 800 MB/s and read 200 to 750, so they would share the same disk. The ids of some partitions are also
  spread over all files, which the sources would read once for each group. With tickets the details are most of the bytes, so the overlap could hide only the images.
- **The receiver's processor time** was 18 to 25 s in the runs that passed at once; the 38 to 49 s came from counting until a late rejoin. In a profile of a smaller rejoin,
  no Java method had over 5% of the background threads or the workers. The compilers take 2 to 6 cores throughout, so 12 s still needs [compiled code in the cache](rejoin-cold-start.md#the-roofline).
- **One source yields** for 0.7 to 1.2 s in every run, and the others for at most 0.3 s. Whether that source is the leader was not recorded.
