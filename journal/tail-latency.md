# Stalls and the tail on one machine

## Problem

At 200,000 commands/s, p99 was 39 to 270 ms, and no rate passed the 50 ms limit of `throughput`. I sampled CPU time, steal
time, disk requests and huge-page faults every 100 ms beside the latency series. Four separate causes showed.

All runs here are single runs on a 32-vCPU virtual machine that also ran builds, unless a count is given.

## 1. The disk is one serial queue

Five processes wrote and synced 24 KiB every millisecond, as the logs do, beside bulk writers:

| Bulk writes in flight | Bulk MB/s | Sync p50, p99 (ms) |
|---|---|---|
| None | | 0.30, 0.74 |
| 5 x 1 MiB, paced as a checkpoint was | 641 | 0.80, 6.6 |
| 5 x 256 KiB, paced | 640 | 0.85, 2.1 |
| 5 x 1 MiB | 1,319 | 11.7, 26 |
| 5 x 256 KiB | 1,164 | 3.7, 7.2 |
| 3 x 1 MiB | 1,246 | 6.1, 12.5 |
| 1 x 1 MiB | 942 | 2.2, 4.7 |

An urgent checkpoint had two writes of 1 MiB in flight on each replica, and all five filled their next 64 MiB log file at
the same moment, at full speed. Checkpoints now write 256 KiB from one task, and a spare is filled in step with the log.
The typical p99 of a 100 ms interval during the checkpoint that follows the preload fell from 24-55 ms to 8-11 ms. Over a
whole `latency` run, with the changes of section 2, p99 fell from 39 to 11.5 ms and the longest gap from 25 to 12 ms. The
two disk changes were not measured apart.

- `O_DSYNC` instead of a write and `fdatasync` gained nothing (0.28 against 0.30 ms): this disk has no forced unit access.
- Overwriting old files gives 1,630 MB/s against 1,250. Recycling checkpoint files was not built.
- In one run the host limited the disk to 430 MB/s for 15 s, and p99 was 50 ms throughout. Pacing by sync latency would
  not have helped: the logs and a checkpoint within 30 s need more than that.

## 2. Memory that was touched for nothing

The first touch of a huge page costs 5 to 12 ms here.

- With huge pages for `malloc`, each of about 60 arenas held 2 to 50 MB, and any thread could fault on one. Two arenas
  hold 190 MB instead of about 600.
- Snapshot copies shared chunks with the state. When they were freed they left holes, which did not count as a reserve, so
  the prefaulter touched another 500 MB in every checkpoint: 4.47 GB of native memory for 2.89 GB allocated. With chunks of
  their own, it is 3.98 GB for 3.15 GB, of which 0.5 GB is the reserve.
- The collector had 23 threads. With 4, young pauses are the same 4 to 7 ms, and wake fewer cores.

Not built: copying only the parts that a command declares. By my estimate it cuts the burst after a marker to a third and
the reserve by half, but snapshots that share copies would need an epoch for each part. Copying is 2% of a replica's CPU.

## 3. Thread wake-ups

A replica woke threads 20,000 to 30,000 times a second. Two runs of each variant, 200 MB of state:

| Threads | Cores of the cluster | p50 (ms) |
|---|---|---|
| Core, control lanes and client I/O apart | 11.5, 13.9 | 2.0, 3.4 |
| **Core on the event loop of the control lanes** | 9.7, 12.1 | 1.9, 2.9 |
| Client I/O on that loop too | 10.6, 10.7 | 2.7, 2.4 |

At full size the second variant used 9.8 cores against 11.1 at 200,000/s, and 19.7 against 21.9 at 900,000/s, where p99
was 40 ms against 96. The third gains nothing more, and would let clients delay heartbeats. The first is the parent of the
commit "Run the core on the event loop of the control lanes".

Wrong guesses: the rollback counter's five synced files a second (p99 4.2 and 6.8 ms without it, 5.0 and 8.8 with it, and
the spread follows the other load on the machine), and waking a worker for each 64 requests instead of 256 (the same p50
for 4 more cores).

## 4. The host

When the host withholds CPU time, every wake-up waits for it. One build gave p50 3 ms and p99 9 ms with no steal time, and
p50 12 ms and p99 31 ms with five cores of it. Nothing in the replica fixes that, so figures need their steal time.

## 5. First touch during a rejoin

An empty replica received only 550 MB/s, with five cores in page faults: 500 huge pages a second at 10 ms each. A C program
touches 4.4 GB/s on 8 threads, at 4 ms a page. The difference was that the allocator gave one fresh page to eight arenas, so
their threads all faulted on it together.

| Change | Effect |
|---|---|
| Up to 8 threads keep up to 1 GiB touched ahead of a load | Empty disk: 6.0 s before; 4.1 and 3.6 s after, limited by the disk |
| A thread that exhausts the reserve touches a page of its own before it publishes it | Not measured by itself |
| The Java heap is touched in parallel from the start of `main` | The first collections of a transfer had paused for 71, 39 and 40 ms. Serving time on a quiet machine: 2.50 and 2.72 s without, median 2.4 s with, which is within the spread. I had expected a second. |
| A source abandons its running checkpoint when a transfer begins | Two open snapshots had exhausted the reserve once, and the survivors' worst second was 42%. It has not recurred. |
| No space is freed while a peer recovers | Discards had occupied the disk for 60 to 100% of some transfers. Not measured by itself. |

The first 1.2 s of a transfer remain slow. A response takes 100 ms to process while 4 or 5 cores compile, and 10 ms
afterwards. Not replaying the recorded profiles, a fixed number of compiler threads and more `malloc` arenas each changed
nothing (one or two runs each).

## What did not hold

The 900,000/s at p99 40 ms of section 3 was one step of 14 s on a machine that had run for hours. On a new machine, three seeds
with steps of 20 s passed no rate from 700,000/s up, with p99 of 168 to 831 ms, and Aeron failed at a rate that it had passed
elsewhere. My guess is memory that the host had never backed. It was not tested, nor was the larger reserve for copies by itself.
The guess [proved wrong](shared-disk.md).

## A crash found on the way

The engine's window is larger while segments load, and shrank as soon as a background thread installed the last one. If
that fell between the core thread's check for capacity and its dispatch, the replica stopped at the end of a rejoin. The
simulator cannot find this, since it never interleaves two tasks. The size now changes only on the core thread.
