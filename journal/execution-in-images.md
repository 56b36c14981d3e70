# The cost of a command in an image

## Problem

With [images](state-images.md) a command took 2.4 µs on one worker and 4.0 µs in a replica at 200,000 commands/s, against 0.7 µs
in a prototype. That bounds throughput and replay. A rejoining replica also spent 1.3 s of CPU time on indexes of about 520 MB.

## Method

The standard log was recorded once: 72,000 departures, 10.8 million preloaded bookings, then 30 million commands. Builds were loaded
into one JVM and alternated **on the same thread** every 20,000 commands, with all replies compared. That resolves about 2%. With a
thread for each build and turns of 500,000 commands, equal builds differed by 10%, which first hid a gain and showed a false one.
The machines were AMD EPYC virtual machines without performance counters.

## Roofline

| Quantity | Value |
|---|---|
| Dependent load in 1 GB; in 8 MB | 250 to 330 ns; 170 ns. In effect there is no third-level cache. |
| Independent load, 64 at a time | 13 to 18 ns |
| Prefetched loads for each command | 22 without stored results and dirty bits; about 35 with them, counted from the code |
| Instructions for each command, by single-stepping | About 3,700 (the count of commands was estimated), from 115 to 135 KB of code |
| Share of a worker's time: prefetch loads, prefetch logic, inventory, stored results and the rest | 20%, 19%, 40%, 21% |

Memory alone costs about 0.5 µs, and Java cannot overlap it with execution, since it has no prefetch instruction. The other 1.5 µs
has no peak: the 100 busiest instructions have 38% of the samples, prefetch loads included. Three times the rate of 0.1.2 would leave
about 0.4 µs for all of it. Removing features, one after the other, shows what they cost:

| Without | Time |
|---|---|
| Every bounds check of images, indexes and envelopes | -3% |
| And dirty tracking with its hashes | -12% |
| And stored results | -34% |

The prototype has none of the used ids, line hashes and layers, so its 0.7 µs was not a forecast of a complete product.

## Changes

| Change | Own effect |
|---|---|
| A group loads its requests and its partitions' objects; result chunks of 1 KiB are freed unread, reused uncleared and prefetched | -1% |
| Index groups of a whole line; a prefetch loop for each kind of access; one check for a range of legs | -4% |
| Groups of 32 for the sequential scheduler, not 64 | -2%. Groups of 16 were equal to 64, and groups of 8 took 4% more. |
| A queue's first hold needs no block; the dirty bits of queues are prefetched | -5% |
| All of these | -12 to -14% on one worker; 3.99 to 3.26 µs at 200,000/s in entries of 150 |
| A group loads four lines of each request, not two | -6% with 6 workers |
| At most two idle workers poll | 2.42 to 3.56 million/s on 24 workers, with 20% less CPU time; nothing on 8 |
| Indexes are built by counting, from pages that are loaded together | 1.25 to 0.6-0.8 s in a new JVM |
| They are built with 8 bytes for each entry, not 12.8 | About 520 to 340 MB, computed for the state below |

The changes within one row were not measured apart. The remaining cost of `chain` is 16% over `sequential` in a backlog on one
worker, and 5% at 200,000/s. At that rate a command takes 1 µs more than in a backlog, presumably because a worker that has slept
finds its caches cold; waking the core thread is 2% even in a backlog.

### What failed

- **A flat path for bookings with one line on one departure**, with no parsed request, draft or views, and branch-free encoding. Its
  replies were identical, and it saved 9.5%. That did not justify stating the rules of a sale twice, and the sketch was not committed.
- **Loading each address where it is computed**, instead of listing a level first: +37%. A load that misses blocks retirement, so
  only a tight loop keeps enough of them in flight.
- **Spreading the images over the cache and TLB sets.** Their headers are 128 MiB apart. One machine showed -5%, and a quieter one +1%.
- **Avoiding the collector's fence when the opcode is stored**: nothing, although it had 0.8% of the samples.
- **Counting completed operations for 64 at a time**, instead of at each change of batch: nothing.
- **Never inlining the first write to a line** showed -10% with the coarse method, and nothing with the fine one. The flag was removed.
- **A queue for each worker, with a home worker for each partition and stealing**: equal on 8 workers, and 40% slower on 24. Cache
  affinity was a wrong guess for the [second time](partition-scheduling.md#wrong-guesses).
- **Groups of 8 in `chain`**: equal on 8 workers, and 15% slower on 24.
- **Compiler flags**: no loop unrolling, or fewer loop optimizations, changed nothing. `FreqInlineSize=80` with `InlineSmallCode=1000`
  cost about 4% and more than halved the compiler's time. The replica's values, 100 and 600, took -8, 6, 15 and 20% more time in four
  pairs of concurrent processes.

### The benchmark's own store

`bench execution` kept details in native memory, and freed each record on one background thread: 22% of the sequential worker's time,
which no worker count divides. It now buffers them and counts their garbage, as a replica does. Release 0.1.2 keeps them in memory,
within its workers' time, so the comparison leaves out the writing of files.

## Result

Million commands/s, alternated with 0.1.2, every run verified. The first table is `cinnabar bench execution --workers 8 --commands 1500000`
(2 GB) on two 8-core machines; 0.1.2 preloads 9.8 million bookings, and this layout 10.8.

| Seed | 0.1.2, one worker | Now | 0.1.2, 8 workers | Now |
|---|---|---|---|---|
| 1 | 0.33 | 0.54 | 2.44 | 2.79 |
| 2 | 0.36 | 0.62 | 2.36 | 2.70 |
| 3 | 0.40 | 0.43 | 2.22 | 2.57 |
| 4 | 0.30 | 0.50 | 2.09 | 2.50 |

The second is `--state 300MB --commands 1000000 --workers 8,24` on a shared 32-core machine, as the rates of 1, 8 and 24 workers.

| Seed | Load average | 0.1.2 | Now |
|---|---|---|---|
| 1 | 37 | 0.39, 2.15, 1.90 | 0.38, 2.48, 2.54 |
| 2 | 9 | 0.33, 2.28, 1.54 | 0.52, 2.74, 3.42 |
| 3 | 15, and 53 after the second run | 0.45, 2.56, 1.58 | 0.63, **1.17, 0.72** |
| 3, repeated | 53 to 57 | | 0.49, 2.06, 1.32 |

So one worker is 1.1 to 1.7 times as fast at 2 GB and eight are 1.15 to 1.2 times, against targets of 3 and 2.5. There is no drop at 24
workers unless other programs take their cores. With `--hot-train-share 0.5 --state 300MB --commands 700000` on 8 cores, and the
benchmark's earlier store, 8 workers ran 1.40, 1.54 and 1.73 million/s against 1.13, 1.66 and 1.56.

## Bytes

After the whole log, before the changes above, in MB:

| Structure | Size | Changed by the last 24 million commands |
|---|---|---|
| Booking slots: 12.7 million heads, 4.8 million extensions, 9% free | 615 | 245 |
| Used ids, 17.2 million | 154 | 123 |
| Roots and seat matrices | 115 | 92 |
| Stored results, 2.2 million | 102 | 102 |
| Definitions; page lists; queues; free blocks | 38; 13; 7; 3 | 0; 6; 6; not counted |
| Images | 1,050 | 577 |
| The same in whole huge pages | 1,403 | |
| Indexes as they had grown: bookings, history, results | 154, 159, 78 | |

The slots were left as they are, since the benchmark would fill its 2 GB with more bookings. The largest waste is the unused half
of each image's last huge page. Ending an image at a page boundary needs its final length, which is unknown when its checkpoint is read.

## Operations and cliffs

`bench operations --replicas 3 --repeat 40` was first alternated with 0.1.2 on 8-core machines, whose latency drifted fourfold between
runs. Both releases then ran at the same time on the 32-core machine, three times. The median operation took 1.06 times as long.
After the fixes, three such runs on 8 cores gave 1.01.

| Slower than 0.1.2 | Extra ms | Outcome |
|---|---|---|
| Closing and opening sales, 8,192 seats | 0.5 | Fixed: the definition was decoded and encoded again |
| Blocking and unblocking 8,192 seats | 0.5 to 1.2 | Now -0.6 to 0.4: the header is no longer read again for each seat |
| Retiring a train with 8,192 bookings | 1.5 to 2.5 | Stays. It records each id, so that a late retry cannot sell again. |
| Loading 8,192 seats | 0 to 0.7 | Stays; not investigated |
| Reading a booking | 0 to 0.4 | Stays. Probably the background task that reads details, so that no worker waits for a disk. |

| Cliff of release 0.1 | Now |
|---|---|
| Cancelling one leg of 4,000 return bookings with large details | [134 ms in all](inventory-layout.md); `detailsAreStoredOnceAndOutliveACancelledLeg` |
| Expired results hold their memory, and a full store refuses to close sales | `lookupsFreeExpiredResultsWithoutASweep`, `fullStoreAnswersRetriesAndAcceptsAgainAfterDeadlines` |
| A million departures exhaust the heap of a replica that is killed during a transfer | It rejoined 12.5 s after its first start, with the default heap, in one verified run of `bench rejoin --trains 125000 --state 2500MB --replicas 3 --disk empty --route transfer --second-crash self --rate 20k --backlog 200000` on 8 cores |
