# The measurements of release 0.1.2

These were in the manual until the state layout changed. † marks a shared machine, and ‡ a backlog built at 600,000 commands/s.

## Rejoin

The replica is 24 million commands behind. Rows marked ‡ build that backlog with `--backlog-rate 600k`.

| One machine; flags of `rejoin` | Rejoin, s | Target | Roofline | Serving, s | Survivors' worst second, % | Their p99 in the recovery, ms |
|---|---|---|---|---|---|---|
| None | **2.65, 2.67, 2.85** | 3, met | 1.5 | 2.6, 2.6, 2.8 | 97.4, 98.0, 98.3 | 29, 29, 35 |
| `--disk empty` ‡ | 4.8, 8.6, 12.7 | 3, missed | 2.3 | 3.6, 5.5, 8.7 | 75.6, 83.8, 93.5 | 66, 168, 266 |
| `--disk old --leader --quorum` ‡ | 3.1, 3.5, 10.8 | 3, missed | 2.0 | 3.1, 3.5, 10.3 | 87.0, 96.1, 97.9 | 42, 50, 195 |
| `--second-crash source` †‡ | 3.8, 4.0, 5.7 | 1.5 times the undisturbed; see below | 1.6 | 3.8, 3.9, 5.7 | 92.4, 96.4, 96.8 | 45, 54, 148 |
| `--route replay` †‡ | 19.5, 20.6 | 7, missed | 12 | 16.9, 17.9 | 97.7, 98.2 | 15, 16 |
| `--rate 400k`, which is 80 to 100% of `throughput` † | 8.6, 8.7, 10.3 |  | 1.7 | 4.7, 5.2, 6.5 | 92.2, 95.0, 97.1 | 41, 59, 75 |
| `--connections 10000 --backlog 2M` † | 4.5, 5.7, 10.7 | 200,000/s, met | 1.2 | 4.3, 5.6, 6.5 | 91.9, 93.2, 94.1 | 101, 122, 127 |
| The same with `--replicas 7` † | 5.7, 6.1, 8.1 | 200,000/s, met | 1.2 | 5.7, 6.1, 7.5 | 81.8, 87.1, 96.4 | 94, 140, 205 |
| `--state 4GB --details 500 --backlog 8M` † | 20.9, 26.1, 34.6 | 15, missed | 3 to 4 | 2.8, 3.8, 4.1 | 22.8, 29.9, 42.8 | 733, 1016, 1212 |

The roofline of a transfer is 0.5 s until the first byte, and writing the received bytes at 1.5 GB/s: 1.5 GB with an intact disk, and
2.8 GB with an empty one. Compiling slows its first second, and the disk limits the rest. Execution limits a replay.
No peer sent over 34% of the bytes (target 40%).

- **The survivors' worst second** meets the target of 95% in the standard case, and misses it in the runs where the table is lower. One run with
  an empty disk, and the large state, also miss the [promise](../docs/guarantees.md) of 80%. With large details the disk's slow periods
  leave less than the logs alone need, and commands are refused. Do not let replicas share a disk in production.
- **Their p99** is about 10 ms over the outage and the rejoin, but up to 5.6 times the normal during the recovery, which misses the
  target of two. Their log syncs queue behind the transfer's writes.
- **A source's crash** misses its target against the first row, but ran on the shared machine. An undisturbed rejoin there took 4.2 s
  on 0.1.1, and 11.7 s on `5e5753c` while the host withheld 4 to 5 cores.
- **A third replay** caught up after 19 s, but its probes' p99 stayed at 9 to 19 ms against a limit of 5.3, while the host withheld
  processor time. It timed out after 90 s, and so was not verified.
- **With `--quorum`**, commits continued in every run.
- **The large state** is 4.9 GB, since five of 20 GB do not fit on this disk. The replica
  serves from the heads, but votes only when it has all details, after 6.3, 7.6, 26.6 s. The target
  for both is 6 s. **The time to vote grows with the bytes that changed.**

![Throughput, p99 and lag through a crash and a rejoin with an intact disk](rejoin.svg)

The plot is that run of 4.2 s.

| Separate machines: `rejoin --cluster FILE --replica 5` | Rejoin, s | Target | Roofline | Survivors' worst second | Largest peer |
|---|---|---|---|---|---|
| Intact disk | 10.0, 10.0, 14.0, 14.5 | 6, missed | 4.0 | 96.4% | 35% |
| Empty disk | 11.4, 11.4, 13.7 | 6, missed | 7.2 | 95.7% | 33% |
| Seven replicas | 10.8 | 6, missed | 4.2 | 95.8% | 19% |
| The leader | 12.4 | 6, missed | 4.0 | 97.6% | 32% |
| Old disk | 9.0 | 6, missed | 5.5 | 96.8% | 31% |
| The busiest source crashes midway | 10.1 | 1.5 times the undisturbed, met | 4.0 | 98.3% | 35% |
| Two others stop when it is ready | 9.4; commits continued | 6, missed | 3.9 | 92.4% | 34% |
| `--route replay` | 29.2, 39.5 | 12, missed | 13 | 95.3% | 31% |
| Behind 800 Mbit/s and 50 ms | 18.0 | | 15 | 96.8% | 27% |
| `--state 5GB --details 500`; 6.2 GB, the most that fits | 32.9; serving after 12.2, voting after 32.6 | Serving and voting in 12, missed | 19 | 87.4% | 33% |

Here the roofline is 0.5 s, and the bytes at the 408 MB/s that loaded peers deliver. The receiver's processors limit it: the
tunnel takes up to 3 cores and the compiler 2. The two slowest intact runs had the same machines. The survivors' p99 during the
recovery was at most 1.6 times the normal, but 4 times with the large state.

The [journal](rejoin-planner.md) has full-size runs, mostly of 0.1.1, with outages from 1 s to 10 minutes, two replicas at
once, and seven other kinds of traffic. None of those kinds cost over 1.6 times the standard for each command or byte.

## Peers and the baseline
## Request path

| `throughput --rates 400k,500k,600k,700k`, one machine | p50, ms | p99, ms | Runs with refused commands |
|---|---|---|---|
| 400,000/s | 3.0, 3.2, 5.2 | 13, 19, 23 | 0 |
| 500,000/s | 5.8, 5.9, 8.4 | 28, 117, 281 | 0 |
| 600,000/s | 13, 15, 22 | 223, 381, 410 | 2 |
| 700,000/s | 11, 42, 107 | 91, 655, 877 | 2 |

The [bottleneck](shared-disk.md) is the one disk for five logs and their checkpoints. While it keeps its full rate, the
limit is the processors, at about 700,000/s, in the two seconds after a checkpoint starts.

| One machine | Measured | Target |
|---|---|---|
| `hot-train --rates 400k,600k` | 400,000, 400,000, 600,000/s | 80% of `throughput`, met |
| `reads --rates 2M` † | 2 million/s, at p99 8, 16, 18 ms | 2 million/s, met |
| `failover` †, longest gap of three | 91, 114, 138 ms | 200, met |
| `failover --fault silent` † | 566, 569, 569 ms | 1 s, met |
| `throughput --rates 400k,600k --tls` †, one pair | 600,000/s with and without it, at p99 48 and 28 ms; 3.4% more processor time | Under 15%, met |
| `throughput --rates 200k,400k --no-batching` †, one run | 200,000/s at p99 5 ms; 400,000/s was carried at 111 ms | |
| `soak` †, one run of `5e5753c` | No election. From minute 9 on, 6.08 to 6.09 GB resident, 8.1 to 9.3 GB of disk, and p99 13 to 27 ms. Before that, memory grew from 5.0 GB, and p99 reached 46 ms while the host withheld more. | Flat, met |
| Resident memory in that run | 6.1 GB for a state of 2.55 GB | 4.8, missed |
| An idle replica of 0.1.1, 45 s after its start † | 6 to 7% of a core, and 3% for the compiler | 5%, missed |

Memory beyond the state is indexes and spare capacity, a prefaulted reserve for a snapshot's copies, and the JVM.

On separate machines each generator adds `--cluster FILE --shard I --shard-count N --start-at T --result I.json`, and `merge`
combines the results. Rows are single runs unless they list several, and most hosts withheld a core or more from some replica.

| Separate machines | Measured | Target |
|---|---|---|
| `throughput --rates 400k,500k,600k,700k,800k,1M` | None twice (p99 53 and 60 ms at 400,000/s), 400,000/s, 500,000/s. Each run carried at least 945,000/s at a higher latency. In three alternating pairs at 500,000/s, p99 was 45 to 52 ms against 50 to 64 for 0.1.1, which had reached 650,000/s on other machines. | 1 million/s, missed |
| The same with `--no-batching`, on 0.1.1 | 350,000/s; p99 52 ms at 500,000/s | |
| `hot-train` | 600,000/s | 80% of `throughput`, met |
| `latency` | p50 13, p99 29, p99.9 100 ms | p99 10, p99.9 25, missed |
| `reads` | p99 38 ms at 400,000/s, 42 ms at 2 million/s; commands' p99 rises to 44 to 49 ms | p99 10 ms, missed |
| Leader killed three times: longest gap | 93 ms | 300, met |
| Leader paused three times | 570 ms | 1 s, met |
| `overload`, 3 million/s offered | 929,000/s; refusal p99 4.6 ms; a light client got all that it sent | 90% of the peak, met |
| 7 replicas, 200 client machines, with a rejoin | 198,500/s on 11,368 connections, with no failure or election; p99 114 ms; worst second 93.6%; rejoin 16.0 s | Rate met; p99 20 ms, missed |
| Resident memory after a minute | 4.8 GB for a state of 2.4 GB | 4.6, missed |

- The least latency is two round trips and a sync through the leader, 5.0 ms here. Half or more of the commands enter at a follower and
  take three, each of 2.5 to 4.5 ms under load.
- The tunnels limit the run with 200 machines: a plain TCP echo at a seventh of its load has a p99 of 25 ms.
- TLS takes 1.5 to 3% of a replica's processor time at 1 million/s.
- A command allocates no object, but 280 to 400 bytes of message buffers.

| Roofline for each command | Measured | Limit |
|---|---|---|
| Workers, on every replica | 3.0 to 3.9 µs | about 2 µs |
| Core thread's dispatch | 0.5 µs | 2 million/s |
| Whole replica at 1 million/s | 5 to 6 cores | 1.3 million/s on 8 cores; 0.9 million/s for five and the generator on 32 |
| Sent by the busiest replica | 140 bytes | 3.8 million/s |
| Written to each disk, checkpoints included | 235 bytes | For five on one disk, 1.2 million/s; 0.4 million/s in its slow periods |

### Client operations
## Checkpoints

`checkpoint` stores three under load.

| Hardware | Longest gap on any replica, ms | Worst second, % | Extra memory, % |
|---|---|---|---|
| Target | 20 | 95 | 25 |
| One machine | 24, 28, 37; missed | 95.6, 96.2, 97.4; met | 1, 8, 15 |
| Separate machines | 34, missed | 97.7 | 16, on 0.1.1 |
| `--state 20GB --replicas 1` †; 23.6 GB, one run of 0.1.1 | 89, missed | 36, missed | 31, missed |

A checkpoint takes 7 to 8 s, and 23 to 42 s at 23.6 GB. The gap comes at its start, when workers copy heads. The last run has one
generator thread, and lagged by up to a second with 28 cores idle, so it may measure that thread. Its replica had 31 GB resident.
[Checkpoints](../docs/checkpoints.md#bounds) states the bounds on disk use and write amplification.

## Execution
### Operations in the engine

One operation on 2,048-seat departures in the processor's cache, in µs:

| Operation | 1 seat | 64 seats | 8 departures, 1 seat each | 8 departures, 64 seats each |
|---|---|---|---|---|
| Hold | 0.8 to 1.3 | 3.0 | 4.5 | 21 |
| Extend | 0.8 | 4.9 | 3.9 | 36 |
| Purchase, release | 0.9 | 3.8 | 5.1 | 27 |
| Buy, exchange | 0.9 | 2.3 | 5.5 | 15 |
| Cancel, erase | 0.8 | 1.3 | 4.2 | 7.0 |
| Read a booking | 0.4 | 0.6 | 1.7 | 3.8 |

On such a departure, availability takes 1.1 µs, a seat map 10 µs and loading 41 µs. With 8,192 bookings on it, a manifest
page of 100 takes 0.18 ms and one of 1,000 takes 0.7 ms, because each page scans all bookings; replacing the definition
takes 3.4 ms.

### HTTP
