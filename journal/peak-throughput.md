# Throughput and the tail on one machine

## Problem

Five replicas on 32 virtual cores passed a p99 of 50 ms at about 400,000 commands/s, although a third of the cores were idle. The suspects
were five checkpoints at once and the digest. I sampled each thread's processor time and run-queue wait, the disk's counters, sync
latency, huge-page faults and collections beside the latency series. Unless stated, a figure is from one run on a machine that ran
nothing else. Its host still withheld 0 to 5 cores, varying by the minute.

`bench execution --state 500MB` had not regressed through the fixes after 0.2.0: 0.50 and 2.89 million/s on one and 8 workers (one run),
against 0.41 to 0.53 and 2.52 to 3.14 (three runs). That preceded events and timed ids.

## Three limits

| Before any change, 2 GB | p99, ms | Sync, ms | Disk, MB/s | Workers' cores | Idle cores | Threads waiting for a core |
|---|---|---|---|---|---|---|
| 400,000/s | 32 | 1 to 2.6 | 340 to 920 | 9.5 | 13 | 8 |
| 600,000/s | 453 | **18 to 32** | **340 to 480** | 12.5 | 11 | 14 |
| 600,000/s, files in memory | 27 | | | 13.7 | 7 | 17 |
| 800,000/s, files in memory; 720,000 were served | Saturated | | | 16.6 | 4 | 28 |
| `burst` | Saturated | **27 to 82** | **370 to 540** | 3.3 | 22 | 5 |

1. **The disk's slow phases** are the stall with idle cores. For 10 to 20 s it takes about 450 MB/s, and no checkpoint need be running. `burst` met
   two, in which it served 130,000 to 190,000 commands/s. No read failed, but their p99 was 1 s, and the largest replica had 2.7 GB.
2. **Processor time** is the limit without the disk. A command took a worker 4.6 µs, against 2.8 in the engine alone; 15% of that was polling.
3. **The host.** With 4 to 5 cores withheld, a build saturated at 650,000/s whose workers served 700,000/s with a p99 of 37 ms in the next run.

Checkpoints did not show with the files in memory: at 600,000/s the worst 100 ms of each 2.5 s had a p99 of 31 to 78 ms during one, and 43 after it.
On the disk they add 600 MB/s. I did not isolate the digest, and paced neither it nor the checkpoints at 200,000/s: that would write the same
bytes, and lengthen the replay after a crash.

## Changes

Variants were switched every 1.5 s within one run. A figure is the workers' processor time for a command on one replica, in µs.

| One replica at 400,000/s on an overloaded machine; medians of five slots, which differ by up to 15% | µs |
|---|---|
| Before | 4.3 |
| The history block and the end of the timed ids are prefetched | 4.2 |
| And n workers serve up to 256 n² requests, instead of 256 n | 3.85 |
| And a worker hands over operations within a group only to one that polls, and polls by yielding | 3.5 |
| The same without any polling | 3.55, with twice the p99 |

| Five replicas of 1 GB, files in memory, after those changes; means of four slots | 200,000/s | 700,000/s | 900,000/s |
|---|---|---|---|
| 256 n² | 3.88 | 4.05 | 4.18 |
| And a group is filled by chains before more partitions are taken | 3.88 | 3.92 | 4.01 |
| 1,024 n² alone | 3.75 | 3.99 | 4.18 |
| **Both** | 3.74 | 3.78 | 3.97 |
| Both, with groups of 32 | 3.73 | 3.77 | 3.88 |

The p99 of a typical 100 ms was the same in all rows: 3 to 5 ms, 17 ms, and 80 to 215 ms. Groups stay at 16, since 32 delays the busiest chain.

- **Large reads.** With fewer workers a manifest would delay sales for longer, so each large read now activates a worker of its own. Only a test shows that.
- **The generator** draws 32 departures at a time and handles 32 replies at a time, after one loop that loads their memory, and sleeps for at least 250 µs
  instead of 100. It took 4.1 µs for a command at 700,000/s, against 4.7 in the previous run, which the host disturbed. The parts were not measured apart.
- **Checkpoints above 250,000 commands/s** are slower, and so rarer. They had followed each other without pause. The price is a longer replay after a
  crash at such rates: up to 60 s of log instead of about 20, and now up to 120 s on a saturated disk (see the last section).

**Together**, with one replica of 200 MB at 250,000/s on an overloaded machine, both builds at the same time, and three seeds: a command took the workers
4.53, 4.70 and 4.81 µs before, and 3.34, 3.44 and 3.85 after. Latency followed the machine's other load: medians of 29, 23 and 158 ms before, and 41, 31 and 59 after.
**The final build was not run with five replicas on a disk,** so the gain of the slower checkpoints is computed and not measured.

## What failed, or was not built

| Attempt | Result |
|---|---|
| The JVM's default inlining, an intermediate limit, or the parallel collector, each on one replica of the same cluster | 9.49, 9.43 and 9.53 s of worker time, against 9.75 and 9.32 on the other two |
| A flat path for the four common commands | Not built. Parsing is 3% of a worker, and views and lookups of segments about 5%. An [earlier sketch](execution-in-images.md#what-failed) gained 9.5%. |
| Other scheduling on followers | Not built. At high rates clients send to the followers, so every replica answers. |

## Roofline

| Limit | Derivation | Commands/s |
|---|---|---|
| Processors | At 900,000/s a command takes 19.9 µs in five replicas' workers, 7.3 in their other threads and 3.6 in the generator; 27 of 32 cores can be used | 0.88 million |
| The disk's slow phases | Each replica writes 75 bytes of log, 26 of spare files, and about 80 of details and events (estimated), without checkpoints | 0.5 million |
| The same with tickets | About 700 bytes (estimated) on each of four replicas | 160,000, where `burst` offers 400,000 |

A worker's profile is flat: 28% prefetches, of which half waits for memory; 44% is the inventory, 15% stored results, and 9% scheduling. No other
method has over 3.2%. So 1 million/s on this machine needs 12% less of everything, and a disk for each replica.

## The combined build was slower at 400,000 commands/s

Three alternated runs of d3c29f57 and 0.2.0 gave a p99 of 350, 582 and 502 ms against 102, 96 and 10,000, and medians of 33 to 45 ms against 15 to 24.
An earlier comparison was void, because its timeout of 110 s ended four of six runs. I then counted bytes by kind of file, sync times and requests in flight every 100 ms.
On two other machines the p99 was 126 and 182 ms, with variants switched during the run, against 75 ms for 0.2.0. The 350 to 580 ms did not recur.

**The slow phases are periodic.** They begin every 35 s in both builds and last 10 to 20 s, in which the disk takes about 410 MB/s. The period suggests the host's writeback of its page cache.
A run of 30 s therefore measures mostly which phase it meets, and a comparison needs 70 s or more. At 400,000/s five replicas write:

| Logs, with padding and spare files | Events | Details | Lines during a checkpoint |
|---|---|---|---|
| 200 MB/s in a slow phase, otherwise up to 300 | 100 | 52 | 280 in a fast phase; 60 to 80 with backoff; 110 to 155 if urgent |

Variants were switched every second in shuffled order, in one run of 85 s for each rate. A figure is the median p99 of 100 ms intervals, in ms, with their number in parentheses.

| Variant | 200,000/s, fast disk | Slow disk | Slow disk and a checkpoint | 400,000/s, fast disk | Slow disk and a checkpoint |
|---|---|---|---|---|---|
| Before: n workers for 1,024 n² requests, and a sync for 16 blocks of events | 5.9 (72) | 21 (19) | 25 (13) | 14.7 (12) | 58 (62) |
| 256 n² alone | 4.8 (41) | 20 (39) | 23 (8) | 11.0 (13) | 56 (60) |
| A sync for each block alone | | | | 13.8 (14) | 62 (64) |
| **Both** | 4.7 (45) | 10 (26) | 17 (14) | 9.4 (11) | 64 (53) |
| The syncs, and 256 n as in 0.2.0 | 4.9 (60) | 11 (20) | 21 (13) | 14.3 (6) | 68 (74) |
| Both, and only urgent steps of a checkpoint for 300 ms after a log sync of over 4 ms | 4.9 (61) | 14 (26) | 13 (15) | 9.1 (14) | 61 (56) |

1. **Workers.** One worker queued over 3 ms of work before a second one woke. The comparison above had missed that.
   256 n² costs the workers about 4% more processor time, by the table above.
2. **Bursts of events.** All replicas have the same events, so they flushed 4 MiB each at the same instant, which takes a slow disk 50 ms.
3. **Urgent checkpoints.** Neither change helps once the disk is saturated. The slower rate above 250,000 commands/s needs about 24 s for a checkpoint, within a deadline of 30 s, so a slow phase
   made it urgent, and it then ignored the backoff. In the periods of 10 s with most urgent steps, a sync took 4.4 to 7.7 ms and the 90th percentile of the intervals' p99 was 135 to 155 ms,
   against 1.0 to 2.5 and 61 to 78 ms in slow periods with almost none. The deadline now grows with the slowdown, up to 60 s, unless disk space is short.
   **That was not measured on an idle machine.** Two single replicas ran at once on a full machine, each with writes limited to 91 MB/s for 18 s of every 35. The extension about halved the urgent steps,
   and p99 was 1,917 against 2,327 ms, but both lacked processors and saturated. The alternative, the full rate of 0.2.0, was not run with the feed.

The last row's rule was not built: its gain rests on 15 intervals, and it does nothing for urgent steps.

**Roofline of the tail.** In a slow phase the logs, events and details need 350 of the 410 MB/s at 400,000 commands/s, where 0.2.0 needed 250. So the feed lowers the disk's limit from about 650,000 to 470,000
commands/s, and no pacing restores that. At 200,000/s the disk is 56% busy then, and the slowest sync of a typical 100 ms takes 6 to 7 ms. So a p99 of 5 ms is out of reach on this disk, whose slow phases are a third of the time.

The release's run of 30 s at 400,000 commands/s, with all three changes, had a p99 of 393 ms. That is within the 350 to 582 ms before them, so **the longer deadline has no measured gain**,
and it doubles the log that a restart at such rates may replay. An alternated comparison of at least 70 s should decide whether it stays.
