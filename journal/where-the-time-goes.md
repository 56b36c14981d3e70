# Where the time goes

## The question

On five separate machines at 200,000 commands/s, how far is a rejoin after an outage of 120 s from the hardware's limit, at 2 GB and at the largest state that
the disks hold? Which phase, resource and wait account for the difference? One machine cannot answer this: its replicas share one disk and have no links between them.

## The answer

- **At 2 GB the replica is complete after 3.8 to 5.4 s, 2.8 to 4.1 times the limit,** and after 17.2 s on a machine that lost 2.4 cores to its host.
- **At 11.4 GB it is complete after 7.6 to 15.8 s, 1.8 to 2.6 times the limit.** A fourth run, on overloaded hosts, took 27.5 s and never met the benchmark's criteria.
- **The receiver mostly computes.** Its link is 28 to 65% used and its disk 26 to 49%, while the sources are half idle. No source is late.
- The change feed's events take another 11 to 35 s, and `/readyz` waits for them.
- **The full size of 20 GB was not run, because it does not fit.** The manual's [smallest disk](../docs/operations.md#disk-size) for it is 37 GB with the events. These disks have 25.6 GB, for which it allows 11.6.

## Method

The build is `5cd6f686`, with default settings and TLS. Five replicas and one generator each had a virtual machine with 8 AMD EPYC cores, on shared hosts. Their network is a tunnel that runs
on those cores. Processors and links vary by a factor of two or more, so compare builds only by alternating them on the same machines. S1 to S3 and L4 ran on one set of six machines, the other runs on a second.

    bin/cinnabar bench rejoin --cluster client.properties --replica N --seed 1 --duration 420s                              # S1; seeds 2 to 4 are S2 to S4
    bin/cinnabar bench rejoin --cluster client.properties --replica N --seed 1 --duration 480s --state 11GB --details 500   # L1 to L4

Each run had a new cluster. A follower, the **receiver**, got SIGKILL, lost its page cache and sync record, and restarted 120 s later. Every machine sampled its kernel counters each 100 ms, and the
generator's machine polled the receiver's status each 50 ms. Polled times are up to 0.4 s later than the replica's own. JFR was attached to the receiver in S4 and L4.
All eight runs are reported. Seven were valid and verified, with no failed command and no election; [L4](#the-run-that-did-not-finish) is described separately.

**The limit** is 0.5 s to start, plus the missing bytes at the link's rate less that of the live log (21 MB/s, or 84 with the large details). The link's rate is that of plain TCP from the four idle peers, with two streams each
for 3 s. It was measured before and after each run, and the limit uses the higher. The disk's rates are for 1 GiB of direct I/O; the host may have cached the read. Writing the missing bytes, or reading
the images, takes less time than the link in every run. The limit assumes that these overlap, and counts no processor time.

## The table

Times are seconds since the restart. Three times in a cell are those of 50%, 90% and the last. There is one receiver, so these count its partitions, bytes and backlog.

| | S1 | S2 | S3 | S4 | L1 | L2 | L3 |
|---|---|---|---|---|---|---|---|
| State, GB | 2.2 | 2.2 | 2.2 | 2.2 | 11.4 | 11.4 | 11.4 |
| Missing; received, GB | 0.58; 1.45 | 0.58; 0.96 | 0.57; 0.96 | 0.58; 0.95 | 3.24; 4.02 | 3.24; 3.66 | 3.23; 3.90 |
| Link before; after, MB/s | 305; 344 | 519; 385 | 710; 579 | 931; 879 | 564; 323 | 787; 947 | 625; 674 |
| Disk write; read, GB/s | 0.9; 1.6 | 0.8; 1.5 | 1.2; 2.5 | 1.7; 2.8 | 1.5; 2.9 | 1.5; 2.4 | 1.0; 2.2 |
| **Limit** | **2.3** | **1.7** | **1.3** | **1.1** | **7.3** | **4.2** | **6.0** |
| **Complete** | **17.2** | **4.7** | **5.4** | **3.8** | **13.2** | **7.6** | **15.8** |
| Complete over the limit | 7.5 | 2.8 | 4.1 | 3.4 | 1.8 | 1.8 | 2.6 |
| **Rejoin, by the benchmark's criteria** | **17.6** | **4.8** | **15.1** | **3.8** | **34.2** | **7.6** | **15.9** |
| Rejoin over the limit | 7.7 | 2.9 | 11 | 3.4 | 4.7 | 1.8 | 2.7 |
| *Phases* | | | | | | | |
| Voting; first byte | 2.5; 2.1 | 0.8; 1.0 | 1.0; 1.1 | 0.7; 1.0 | 1.2; 1.2 | 0.7; 0.9 | 0.9; 1.1 |
| Images of 256 partitions | 6.7, 8.3, 8.9 | 2.3, 2.7, 3.0 | 2.6, 3.1, 3.3 | 2.1, 2.5, 2.6 | 3.5, 4.1, 4.3 | 2.1, 2.5, 2.6 | 2.8, 3.5, 3.7 |
| Details: the bytes after the last image | 11.2, 12.4, 12.8 | 4.1, 4.4, 4.5 | 4.5, 4.9, 5.0 | 3.5, 3.8, 3.8 | 9.3, 12.3, 13.3 | 5.2, 7.1, 7.7 | 8.8, 12.9, 14.0 |
| Backlog, from its peak; the last is serving | 15.8, 17.0, 17.5 | 4.7, 4.8, 4.8 | 5.2, 5.4, 5.5 | 3.6, 3.8, 3.8 | 8.6, 9.6, 10.0 | 4.0, 4.3, 4.4 | 7.3, 8.6, 9.9 |
| All bytes | 8.5, 12.2, 12.8 | 2.6, 4.3, 4.5 | 3.0, 4.7, 5.0 | 2.4, 3.7, 3.8 | 8.1, 12.2, 13.3 | 4.8, 7.0, 7.7 | 7.5, 12.8, 14.0 |
| The first; the last of four sources ends | 12.7; 12.8 | 4.5; 4.5 | 4.9; 5.0 | 3.8; 3.8 | 13.0; 13.3 | 7.6; 7.7 | 14.0; 14.0 |
| Long tail: from 90% of the bytes to complete | 5.0 | 0.4 | 0.7 | 0.1 | 1.0 | 0.6 | 3.0 |
| Events complete | 52 | 27 | 33 | 25 | 24 | 19 | 26 |
| *Commands' p50; p99, ms* | | | | | | | |
| The 20 s before the kill | 23; 83 | 10; 20 | 18; 35 | 40; 129 | 11; 104 | 32; 191 | 12; 29 |
| The outage | 16; 57 | 12; 67 | 20; 66 | 39; 140 | 12; 30 | 17; 99 | 12; 35 |
| From the restart to complete | 17; 54 | 12; 40 | 21; 60 | 24; 55 | 14; 27 | 18; 52 | 16; 44 |
| Worst second of those two periods, % | 94; 95 | 92; 97 | 90; 98 | 87; 97 | 93; 99 | 83; 98 | 91; 98 |
| *The receiver's 8 cores up to 90% of the bytes, %* | | | | | | | |
| Computing, with its system calls and page faults | 39 | 56 | 55 | 62 | 48 | 48 | 46 |
| Sending and receiving: its network threads, with TLS | 5 | 5 | 5 | 5 | 7 | 7 | 6 |
| Outside the process: the tunnel, kernel threads, the sampler | 8 | 12 | 10 | 11 | 18 | 18 | 15 |
| Waiting for the disk | 2 | 2 | 3 | 2 | 2 | 3 | 2 |
| Idle | 15 | 25 | 23 | 20 | 18 | 24 | 18 |
| Withheld by the host (steal) | 30 | 0 | 4 | 0 | 7 | 0 | 13 |
| Its link used; its disk busy | 36; 41 | 42; 26 | 28; 33 | 28; 28 | 65; 46 | 57; 40 | 52; 49 |
| *The sources' cores in that time, mean, %* | | | | | | | |
| Computing; network threads; outside | 21; 2; 6 | 22; 3; 8 | 21; 3; 7 | 20; 3; 7 | 24; 5; 11 | 28; 5; 11 | 24; 4; 10 |
| Disk; idle; withheld | 2; 45; 24 | 3; 56; 9 | 2; 50; 17 | 2; 52; 16 | 4; 51; 4 | 8; 40; 7 | 4; 47; 10 |
| Longest that a source's pacer held responses, in all, s | 2.4 | 0.1 | 0.4 | 0.1 | 0.1 | 0.8 | 1.8 |
| *Disturbances* | | | | | | | |
| Cores withheld until complete: receiver; worst source | 2.4; 3.8 | 0.0; 1.3 | 0.3; 3.0 | 0.0; 2.5 | 0.6; 0.8 | 0.0; 1.5 | 1.0; 2.5 |
| Cores withheld in the outage: worst survivor | 1.6 | 1.5 | 2.3 | 3.9 | 1.1 | 2.4 | 2.0 |
| Disk stalls on any replica, from the kill to complete | 0 | 0 | 0 | 0 | 0 | 0 | 2, of up to 0.2 s |
| Age of the receiver's checkpoint at the kill, s | 59 | 18 | 18 | 18 | 18 | 5 | 21 |

A disk stall is at least 100 ms with requests in flight and none completed. In the large runs the disks fell to 1.9 to 3.1 GB free, and replicas dropped old events for space.

## What the receiver computes, and what it waits for

Thread-seconds from the restart to complete, by the kernel's accounting:

| | S1 | S2 | S3 | S4 | L1 | L2 | L3 |
|---|---|---|---|---|---|---|---|
| Background threads: images, indexes, details | 16.0 | 8.0 | 8.7 | 6.9 | 14.4 | 9.3 | 20.0 |
| JIT compilers | 13.8 | 6.6 | 6.9 | 5.9 | 11.5 | 7.8 | 11.6 |
| Workers: the backlog and new commands | 15.8 | 3.3 | 4.2 | 2.3 | 12.5 | 5.1 | 14.7 |
| Prefaulting and garbage collection | 4.3 | 2.4 | 2.6 | 2.1 | 4.5 | 3.0 | 4.4 |
| Network threads | 6.7 | 1.9 | 2.0 | 1.6 | 7.4 | 4.3 | 7.4 |
| Core thread | 4.1 | 1.2 | 1.2 | 0.9 | 3.9 | 2.4 | 4.3 |
| **All threads, running** | **63** | **24** | **26** | **21** | **57** | **33** | **65** |
| Of which in the kernel | 17 | 6 | 7 | 5 | 14 | 9 | 15 |
| **Waiting for a core,** all threads | **132** | **38** | **43** | **29** | **111** | **49** | **131** |
| Of which the workers | 35 | 8 | 9 | 6 | 28 | 9 | 36 |
| Background threads blocked in the kernel, mostly on direct I/O (sampled) | 8 | 2 | 3 | 2 | 8 | 3 | 12 |

Threads wait for a core longer than they run. Even so, about one core stays idle in the busiest seconds; why was not measured. In the first 0.5 s of S2, S3 and L2 five cores are idle, while the JVM starts.

JFR's CPU-time samples of S4 cover 1.0 to 3.8 s, and only Java threads. JFR was attached with `jcmd`, because `-XX:StartFlightRecording` makes the JVM refuse the AOT cache.

| S4: 10.4 s sampled, 1.0 of them in interpreted frames | s |
|---|---|
| Executing commands (`ChainWorker.step`) | 2.2 |
| Zeroing an image before its checkpoint is read into it, with any page faults (`ImageMemory.extend`) | 1.2 |
| Checking received details, record by record (`DetailsRecords.verify`) | 1.1 |
| Installing an image, without the next row (`ImageSink.install`) | 0.9 |
| Listing and sorting the ids of its details (`ReferencedIds.addPartition`) | 0.6 |
| Prefaulting (`StatePrefaulter`) | 0.9 |
| Receiving from the sources, 0.5 s of it in `SslHandler` | 0.8 |
| Building indexes (`Engine.buildIndexes`) | 0.7 |
| The core thread | 0.7 |
| Writing details (`FileDetailsStore.addRecords`) | 0.4 |

In that time the background threads waited 6.0 s for a task, 0.7 s for a disk write permit and 0.5 s for the monitor of `FileDetailsStore`. The workers waited 11.7 s for work. Collections paused the JVM for 0.18 s.

In the first 25 s of L4, the background threads ran for 20.7 s. Of those, **6.4 s scanned the state to list its details** (`ParallelScan`, with `GarbageRecount`), and 3.0 s wrote the received ones. Collections paused the JVM for 1.3 s.

## Why the last were last

| Run | Last | Reason |
|---|---|---|
| S2 to S4 | The details, and within 0.5 s the backlog | They waited for another phase: details are fetched only after the last image. Just then the receiver's cores are busiest, and in S2 and S3 its intake fell to 150 MB/s for half a second. |
| S1 | The backlog, 4.6 s after the last byte | A slower machine, with more work. It had lost 4.4 cores before the kill, and its checkpoint was 59 s old, so it received half as much again. The snapshot was leased only at 3.2 s. |
| L1, L2 | The details | More work: they are over four fifths of the bytes. Once the backlog was done they arrived at 660 to 790 MB/s in L2, live log included. |
| L3 | The checkpoint, 1.9 s after the last details | More work: the transfer had omitted released details, so it had to scan and store a later state (`details_omitted`). |
| S3, L1, by the benchmark's criteria | The probes' latency, 10 and 21 s after complete | In S3 their p99 was 146 ms against a limit of 69, and the replica once lagged by 0.2 s. In L1 it was 52 to 188 ms against 33. Both were fetching events for part of that time, and lost 0.7 and 1.2 cores meanwhile. These runs do not separate the two causes. |
| All | The events | Their fetch starts after everything else, reads one page at a time, and is capped at 64 MiB/s (`GapFetcher`). In S2 the link carried about 1.2 GB for it, more than for the transfer. |

Every run's worst second between the kill and complete was in the outage, with four replicas and no transfer.

## The run that did not finish

In L4 the hosts withheld 4.7 cores of one survivor and 5 of the generator, so the cluster applied only 156,000 commands/s during the outage. No disk stalled between the kill and complete, and the link gave 600 MB/s.
The receiver lost 1.9 cores, received 3.7 GB, served after 13.1 s, was complete after 27.5 s and had the events after 41 s. Three sources were paced for 7 s each. It then lagged by over 100 ms in
every window, so the run was stopped after 227 s, and is **not verified**.

Replicas that nobody killed also [skipped](rejoin-skip.md), but only with the large details:

| Run | Skips |
|---|---|
| L4 | The slow survivor skipped 7 times in three minutes. The receiver skipped twice more during its transfer. |
| L3 | One replica skipped in the preload, and another 22 s after the restart. |
| L1 | In the preload, which is not rate-limited, one follower skipped 32 times in 29 s, and changed from replay to transfer. Its peers sent it 11.5 GB. |

## What to speed up, in order

None of this was tried. The figures are what each item costs now, not what a change gains.

1. **The events: 21 to 35 s at 2 GB, and 11 s at 11.4 GB.** At 2 GB they are most of the time until `/readyz`, while the link is mostly idle. Fetch them from all sources with several pages in flight, under the sources' pacer in place of a fixed cap.
2. **The receiver's processor time: 21 to 26 s at 2 GB,** which is about 3 s on 8 cores, and so alone about twice the limit. Fetching faster cannot reach the aim until this falls.
   - Compiling takes 6 to 7 s, over a quarter. A [standby](standby.md) avoids it after a process crash, but was not measured here.
   - Preparing memory takes about 2.7 s: zeroing, and prefaulting the images and the heap.
   - Checking details takes 1.1 s, installing images 0.9 s, indexes 0.7 s and listing ids 0.6 s.
3. **The backlog: 1.3 to 2.2 s from the last image to serving, and 5 to 9 s in S1, L1 and L3.** The workers wait for a core about twice as long as they run, beside the details' transfer, which serving does not need. Give them priority. This is where a slow machine's delay multiplies.
4. **Repeated skips of a slow replica.** They cost no time in a quiet run, but turned one follower's lag into 11.5 GB of traffic, and kept a survivor recovering in L4.
5. **The phases in series.** The link is unused for the first second, and at 2 GB the details add 1.3 to 1.7 s after the images. Fetch details beside the images; this gains only together with item 2.
6. **The bytes: 1.7 times the missing ones at 2 GB, and 2.5 times with an old checkpoint;** 1.13 to 1.24 times at 11.4 GB. The excess is 0.4 to 0.8 s of the link's time in S2 to S4.
7. **The scans and the later checkpoint with a large state:** a tail of 1.9 s in L3 and 3.3 s in L4, and a third of the background threads' time in L4.

The sources, the disks and TLS are not the bottleneck of these runs.
