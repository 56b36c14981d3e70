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
