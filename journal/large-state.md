# A large state on finite disks

## Question for separate machines

On one 32-core machine, five replicas with tickets saturate the disk that they share ([the runs](shared-disk.md)), so it cannot show
whether collection keeps up with the peak on a replica's own disk. Do five replicas with 15 GB each, on disks of 25.6 GB, keep selling
200,000 commands/s through an outage of 120 s and rejoins with an intact and an empty disk? That run stopped the sales of 0.2.0.

## Runs

Five 8-core virtual machines with TLS and a sixth for `bench rejoin --cluster --details 500 --state 15GB --replica 5 --repeat 2`, for 8 to 10
minutes of load. One run each, on new machines, and none without faults. **All three verified, no replica exited, and every rejoin ended.**
Times are the replica's own; the benchmark's criterion on latency was met up to 83 s later.

| Build | State, GB | Survivors' refusals of sales; slowdowns | Intact: serving, complete, s | Empty: complete, s; GB received | Survivors' worst second in each, % |
|---|---|---|---|---|---|
| Headroom of 1.3 GB | 11.4 | 45; 58 | 7.5, 26 | 41; 11.5 | 43, 7 |
| Headroom of 2.7 GB; `--trains 13000` | 14.5 | 35; 56 | 6.5, 42 | 55; 13.9 | 20, 27 |
| And the next collection is planned early; with the change feed, whose events took up to 3 GB | 11.9 | 3; 0 | 16, 66 | 41; 11.8 | 78, 1 |

- The standard timetable holds only 11.4 GB of tickets. The third run preloaded 8.6 million bookings where the second had 11.3 with the same flags; I do not know why.
  So the third is not a fair comparison with the second, and **the targets for refusals and for the survivors are not met**. 20 GB was not run.
- I expected the disk's bandwidth to be the limit. It was the control loop: a checkpoint that began during a collection planned none, and paused for up to 9 s, so nothing was
  collected for 18 s while the log, the lines and new details took 2 GB.
- The worst second of the third run was a stall of the leader's disk of several seconds, 18 s after the rejoin, which ended in an election.
- A survivor wrote 210 to 290 MB/s, or 1,100 to 1,450 bytes for each command.

## Why a rejoin is slower on a small disk

A receiver at its limit of garbage must free as much as it lacks. Its fetches wait for a scan of the images and then for one collecting thread, which copies one to two bytes for
each that it frees. In the second run it wrote 12 GB to receive 3.6, whereas the empty replica received 300 MB/s. It cannot discard log meanwhile, so after about 30 s
its disk is full, and it skips again. Collecting with several threads, and starting before the images are verified, are untried.

## Further questions for separate machines

A scaled-down run on the shared machine (three replicas, 4 GB on disks of 9.6 GB) reproduced the refusals, and a rejoin of 139 s. But its disk and its cores
were saturated by other work, so checkpoints took up to 25 s, and it cannot tell a slow control loop from a slow disk.

1. With [the faster collection](bugs/tight-disk-refuses-sales.md), do five replicas with 15 GB on 25.6 GB of their own disk refuse or slow any sale?
   What limits the survivors and the receiver there: link, disk or cores?
2. Over real links and with 8 cores for each replica, how long are the standard rejoin and that with tickets, beside the link time?

## 20 GB on one machine

`bench rejoin --replicas 3 --details 500 --disk-size`, on 32 quiet cores. Three disks of 31 GB fit only in memory, so they were ext4 on tmpfs. Old and new alternated; "new" is the first
half of [the fix](bugs/tight-disk-refuses-sales.md), without the checkpoint's parallel scan and the receiver's adoption. All runs verified, and no survivor refused a sale.

| State; disk, GB | Build | Serving, s | Rejoin, s | Receiver's processor, s | Survivors' worst second, % | Bytes written for a command |
|---|---|---|---|---|---|---|
| 4.2; 9.6, 5 million behind | Old | 2.3, 2.6 | 9.8, 10.9 | 45, 50 | 98, 98 | 1,915, 1,914 |
| | New | 2.5, 3.1 | **4.0, 4.9** | 28, 33 | 98, 98 | 1,960, 1,876 |
| **20.6; 31**, 24 million behind | New | 3.3 | 66 | 293 | 97.5 | 2,069 |
| 12.7; 31: its [preload was cut short](bugs/benchmark-long-preload-rejected.md) | Old | 20 | 20 | 68 | 90 | 870 |

**Roofline of that rejoin.** The receiver lacks 3.9 GB and has about 2.5 usable, while the log and new details add 155 MB/s. Its dead details are spread evenly over the preloaded files, a
fifth of each, so a freed byte costs four written and five read. At 800 MB/s of writes it frees 200 MB/s, barely more than arrives: the time is about `2 GB / (200 - 155 MB/s)`, and not the
4 s of the transfer itself. Adopting the log, which must stay anyway, lowers the 155 to 90. The target of 8 s would need about 1.5 GB/s of writes, or a disk on which the missing details fit.

## 15 GB on five machines, again

The same flags as above, with `--trains 13000`; 15.5 GB on 25.6 GB. Plain TCP from four peers gave 640 MB/s. Built with the receiver's adoption, and without the checkpoint's parallel scan.

| Cycle | Serving; details received; complete, s | GB received | Survivors' worst second, % |
|---|---|---|---|
| Intact | 13; 29; 51 | 4.4 | 26 |
| Empty | 62; 59; 62 | 14.3 | 11 |

- Two machines lost 1.6 and 2.2 of their 8 cores to their host on average, and up to 5. Their checkpoints then took 13 to 17 s, nearly all of it the scan on one thread, and their disks filled. The other two
  survivors never refused a sale. Each drop of the throughput that I examined began with a slowdown for disk space, since the third-best disk was one of those two.
- **Wrong guess:** I had let the receiver fetch until its headroom was gone. With adoption, the commit frees no log, so it then filled its disk before its first collection, and skipped twice more. A quarter stays again.
- The change feed grows until the disk is short, and only then drops events. So a disk without space for `event-retention-bytes` settles at half of its headroom, 0.7 GB above the slowdown.
- Not tried: a higher limit of copying for old files, which hold most of the garbage at just under a fifth each. On such a disk the feed would take what that frees, and the copying would double.

Three groups of six machines answer the remaining questions at once, for the same core-hours as in turn: the large state with the parallel scan, the standard rejoin, and that with tickets.

## The last runs on separate machines

8 cores, TLS. Hosts took 0.1 to 2.9 cores of each machine on average, and that decided more than any change did. Times are the replica's own.

| 15.5 GB on 25.6 GB, intact; plain TCP gave 140 to 690 MB/s | Serving; details received; complete, s | Notes |
|---|---|---|
| Parallel scan; three steps with short writes | 15; 96; 112 | Checkpoints came every 4 s on unhindered machines. The receiver freed 100 MB/s, and its log took 80. |
| The same cluster; the receiver has five steps with long writes | 9; 33; 48 | It collected twice as fast, but its host was also quieter. Another replica then [waited for ever](bugs/transfer-waits-on-full-disk.md), so the run was not verified. |
| With that fixed | 14; 60; 67 | Not verified: the benchmark's limit for probes came out as 5 ms, and was never met. Every replica became complete again. |

In the last run, the worst second was 9% in the outage, 95% during the rejoin, and 2% in the 250 s after it, **without any injected fault**; 35 of 451 seconds were under 95%, and 2.3 million commands failed.
Three survivors fell behind and skipped, one had a full disk for moments, and each wrote 340 to 390 MB/s. **So 15 GB on 25.6 GB with the feed's default retention misses every target but "no exit".**

| 2 GB, 24 million behind; seeds 1, 2, 3 | Plain TCP before; after, MB/s | Link time, s | Serving, s | Complete, s | Benchmark's rejoin, s | Worst second, % |
|---|---|---|---|---|---|---|
| Standard, 0.95 GB; verified | 550; 790 | 2.7 to 3.3 | 5.3, 6.8, 3.8 | 5.3, 6.8, 3.8 | 8.3, 6.8, 3.8 | 97, 92, 96 |
| Tickets, 1.7 GB; **not verified** | 650; 370 | 4.5 to 7.4 | 5.2, 8.8, 47 | 6.5, 10.4, 47 | None met the latency criterion in 76 s | 7, 89, 92 |

The tickets' receiver lost 2.9 cores to its host on average.

**Next.** The log after the gap is the receiver's largest cost: it grows by 84 MB/s, and only a further skip frees it. Advancing the gap in place, to a newer skip point that the state has executed, would
bound it without a lapse in voting. Also untried: letting events yield before the headroom is half gone, a source's rate between 24 MiB/s and unlimited, and a deadline by which any transfer fetches again instead of collecting.
