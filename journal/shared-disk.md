# What limits throughput on one machine

## Problem

Five replicas on one machine carried 800,000 commands/s, but no step from 700,000/s up kept p99 under 50 ms. My guess had been
memory that the host had never backed. All runs here are single runs of 40 to 50 s at 700,000/s, beside builds, with CPU and
disk counters sampled every 100 ms.

## The guess was wrong

With 100 GB touched beforehand, three seeds still failed at 600,000/s with p99 of 540 to 655 ms, while their later steps at
800,000/s had a median of 12 to 28 ms. In the stalls, half of the cores were idle and the disk was busy all the time at 350
to 550 MB/s. `dd` shows the same: 26 GB at about 1 GB/s, then 3 GB at 305 to 410 MB/s, then the full rate again. Three of nine
runs at this rate met such a period, for 10 to 25 s.

| At 700,000/s, five replicas write | MB/s |
|---|---|
| Logs | 370 |
| Spare log files, until the log reaches its retention | 370 |
| Checkpoints, averaged | about 500 |

## Changes

| Change | Own effect |
|---|---|
| A spare is filled 1.25 times as fast as the log grows, not 3 times | The bursts to 1,450 MB/s became a steady 740. |
| Writes above 48 KiB extend the last file, and the fill runs at a quarter of that speed | 700 to 500 MB/s without a checkpoint. The first two attempts changed nothing, because a missing spare switched the fill to full speed. |
| Copies do not make a checkpoint urgent in its first 1.5 s | The disk gets 650 to 900 MB/s in those seconds instead of 1,150 to 1,450. A gain in p99 is within the spread. |
| A sweep always sets its first-write listener | In one recording, the only deoptimizations on the workers at two checkpoints were in the copy itself. |

[The log's entry](log-format.md) called extension a wrong guess that should win on a disk with a bandwidth cap. This is such a disk.

## Tried, and not kept

| Attempt | Result |
|---|---|
| Each replica takes its snapshot 4 s after the previous one | Separate machines, two clusters in opposite order: p99 82 against 50 ms, and 61 against 113. On one machine it removed the common stall, but p99 was 99 ms. It would also need another way to compare digests. The prototype was three lines in `Replica`. |
| Prefetching a head's parts before copying it | 4.7 to 6.8 µs against 4.6 to 6.0, alternated three times. |
| Workers under `SCHED_IDLE` or `SCHED_BATCH`, switched every 2 s | The core thread had waited for a processor 27% of the time. Round trips between replicas fell from 8 to 1 ms, and requests took as long: the workers waited instead. |
| No urgency from copies at all | The checkpoint took 16 s instead of 13, with no lower p99. |

## What remains

At 700,000/s the replicas use 18 cores and the generator 3.5, and the machine saturates at about 26. A snapshot's copies cost a
replica 0.8 s of CPU time within a second or two, and writing it another 2.8 s. The rest of the profile is flat. The best run
had a p99 of 63 ms over two checkpoints: 20 to 40 ms between them, and 100 to 200 ms for two seconds after each marker. Copying
single parts would spread that burst over a few times as long at about the same cost; it is still not built.
