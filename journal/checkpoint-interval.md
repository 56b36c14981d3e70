# The interval between checkpoints, and their stall

## Problem

A capture hashed every line that had changed since the last one, on the workers. After 16 s at peak that stopped all of them for 40 ms.
The interval had been raised to 16 s because five replicas on one disk could not afford 4 s. But a restart then replays up to 3.2 million
commands, which took 9 to 10 s of a rejoin after a short outage.

## The capture

The hash of an image is a sum over its lines, so the part for the changed lines can be added later. The capture now copies only the dirty
bits, about 2 KiB for each megabyte. Four background tasks hash those lines while commands run, and take the lines that were overwritten
meanwhile from the undo log. If the next capture comes first, it does that work itself.

| `bench checkpoint` | Gap, ms | Worst second, % | Extra memory, % |
|---|---|---|---|
| Five machines, 2.2 GB, every 4 s | 18.3 | 99.0 | |
| The same with a generator whose machine often stalled for 20 to 40 ms, every 16 s | 77 | 95.9 | |
| One replica, 20.4 GB, load average 25 | 12.4 | 94.6 | 0.2 |
| The same, load average 55; not valid | 90 | 37 | 0.3 |
| Five replicas on one machine, 1 GB, every 16 s, load average 43 | 93 | 95.2 | 2.4 |

These are single runs. With one replica on a quiet machine and its files in memory, the checkpoints did not show in the p99 of any 100 ms.
What remained was a young collection of 4 to 6 ms each second, and a gap of 8.4 ms; on the disk, 9.7.

## A saturated disk

A checkpoint used to ignore its rate once the next was due, which is exactly when the disk is behind. Now the next one is left out, and a
step that takes longer than a chunk does at the configured rate is followed by a pause of eight times the excess. The interval thus grows
until the disk keeps up, and a longer interval also writes fewer bytes for each command. The factor was not varied.

One replica with 800 MB at 200,000 commands/s, on a disk limited to 70 MiB/s, which is a fifth of what a throttled shared disk gives.
Each machine ran the rows in another order:

| Trigger | Actual interval, s | p50, ms, of five runs | p99, ms | Worst second, % |
|---|---|---|---|---|
| 4 s, as before | 7 to 10 | 35 to 37 | 100 to 126 | 88 to 91 |
| 16 s, as before | 16 | 6.5 to 13 | 99 to 168 | 82 to 94 |
| **4 s, with pauses** | 9 to 15 | 1.7 to 3.2 | 77 to 84 | 91 to 95 |

The limiter stops all writes for about 100 ms once it is exceeded, so every row still has such gaps.

A longer checkpoint keeps its undo logs longer. Five replicas of 1 GB on an overloaded machine, at load averages of 57 and 43, had 21% of extra
memory with the pauses, and 8% before any of these changes. Neither run sustained its rate, and the causes were not separated.

## The survivors

Five machines, with outages of 25 to 40 s. A probe on each machine reported syncs over 30 ms and stalls over 20 ms.

| Workload | Worst second, % | p99 and normal p99, ms | Most details files, GB |
|---|---|---|---|
| Standard, every 4 s | 97.2 | 39, 31 | 2.1 |
| Tickets, 2.3 GB, before [the bound](disk-bound.md) | 87.2, 90.1 | 148, 97; 125, 103 | 6.3 |
| Tickets, 2.3 GB | 91.5, 94.6 | 42, 49; 40, 51 | 5.4 |
| The same with another machine as the generator | 73.8, 95.3 | 216, 114; 62, 55 | 5.8 |
| Tickets, 10.4 GB, on disks of 24 GB | 88.0, 79.4 | 164, 89; 180, 96 | 19.4; at least 2.0 GB stayed free |

The machines' own speed varied more than the builds differ. In the fourth row no survivor had a slow sync, and the bad seconds were those
of the transfer, during which no checkpoint is written. The third and fifth rows had the stalling generator.

The disks' counters showed another cost. At its retention the log of tickets deleted files instead of recycling them, because large writes had
extended each to four times the size that the rule expected. Recycling them cut the discards from 133 to 92 MB/s, and the writes from 210 to 190.

The ratio of whole images to deltas stayed at 1; [its effects](checkpoint-chains.md#interval-and-ratio) were not measured again.

## Back to 16 s

On an otherwise idle machine, five replicas on one disk still could not afford 4 s. Standard rejoins, seeds 1 to 3, each interval on its own machine:

| Interval | Survivors' worst second, % | p99 before the kill, ms | Rejoin, s |
|---|---|---|---|
| 4 s, with pauses | 78, 85, 88 | 19, 234, 96 | 5.0, 2.8, 3.3 |
| **16 s, with pauses** | 99, 94, 98 | 8.5, 7.4, 8.6 | 3.4, 3.3, 3.3 |

78% breaks the promise of 80%, so the trigger is 320 MiB again. The shorter interval had also bought less than expected: with it, a rejoin after an
outage of 3 s still took 9.2 s on separate machines.

16 s does not guarantee the promise on a shared disk. Earlier builds with that interval and without the pauses had one rejoin at 49%, under a
profiler, and one at 79.8%; the other standard transfers had 94 to 99%. Neither was explained. With tickets, five replicas on one disk had seconds
without any sale in both runs, which rejoined in 6.7 and 24 s: they write 950 MB/s, and the disk fell to 400 to 530.

Leaving out a checkpoint that is due had one side effect. A source pauses its checkpoint while it serves a transfer, and nothing ended that pause any more,
so a requested checkpoint waited up to 15 s. The next request now ends the pause, but not the pacing.
