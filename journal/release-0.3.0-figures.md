# The measurements of release 0.3.0

All runs are listed, and each verified and was valid. Every command starts with `bin/cinnabar bench`. The machine is a virtual one with 32 AMD EPYC cores
and one disk for all five replicas, and ran nothing else. The product code is that of `02368f7ee`, and the peers ran at `0231bc196`. Later commits were not measured.

## Rejoin

`rejoin --seed N` for seeds 1, 2 and 3, alternated with release 0.2.0.

| Field | 0.3.0 | 0.2.0 (bd396e42) |
|---|---|---|
| Voting, s | 1.33, 0.88, 0.91 | 1.25, 1.00, 0.78 |
| Serving, s | 3.89, 2.64, 3.51 | 4.65, 2.65, 2.37 |
| Complete, by the replica's own clock, s | 4.15, 3.69, 4.70 | 6.15, 3.05, 2.91 |
| Rejoin, s | 4.23, 3.76, 7.75 | 6.24, 3.12, 2.97 |
| Events complete, s | 26.4, 25.4, 26.6 | No feed |
| Survivors' worst second, % | 95.5, 94.3, 74.1 | 91.8, 98.1, 98.2 |
| Their p99 from the kill to the window's end, ms | 21.9, 24.7, 44.0 | 52.7, 9.2, 8.8 |
| Their p99 before the kill, ms | 37.6, 43.0, 10.6 | 19.1, 8.9, 34.6 |
| Their p99 in the recovery, ms | 21.6, 45.8, 261 | 97.3, 21.4, 22.5 |
| Longest gap, ms | 36, 35, 172 | 51, 25, 12 |
| Received, without the events, MB | 955, 955, 907 | 1,010, 1,007, 1,089 |
| Received over the missing bytes (570 to 575 MB) | 1.67, 1.67, 1.59 | 1.76, 1.75, 1.90 |
| Largest peer's share, % | 36, 34, 32 | 31, 33, 49 |
| Receiver's processor time, s | 39.4, 26.2, 33.5 | Not reported |
| State, GB | 2.24, 2.23, 2.24 | 2.43, 2.43, 2.43 |
| Largest resident memory, GB | 3.15, 3.10, 3.15 | 3.47, 3.49, 3.46 |
| Largest disk use, GB | 11.4, 11.3, 11.5 | Not reported |
| Bytes written for each command | 390, 392, 383 | Not reported |
| Processor time that the host withheld, s | 13, 6, 4 | 174, 7, 3 |

The median rejoin is 4.2 s, against 3.1 s for 0.2.0, whose first run lost 174 s of processor time to the host. These targets are missed: rejoin and serving in 1.5 s,
voting in 0.6 s, 12 s of the receiver's processor time, and 1.3 times the missing bytes. The survivors kept 95% in one run of three, and their p99 stayed within
twice the normal in two. No peer sent over half of the bytes, which meets that target.

## Other scenarios

One run each, with seed 1.

| Command | Result | Target |
|---|---|---|
| `latency` (60 s) | Median 3.5 ms, p99 34.8 ms, p99.9 53.8 ms. The p99 of each 10 s: 26, 45, 7.7, 6.8, 37, 43 ms. Worst second 95%; 3.16 GB resident. | p99 of 5 ms: missed |
| `latency --rate 400k --duration 30s` | Median 51 ms, p99 393 ms; 397,000/s; worst second 71% | p99 of 50 ms: missed |
| `search --duration 15s`, with `CINNABAR_AOT_CACHE=off` | 20,900 answers/s for 20,000 offered, so a queue was draining: median 836 ms, p99 1,483 ms; none failed. The sales' p99 was 34 ms. | p99 of 10 ms at 20,000/s: missed |
| `disruption` | 500,000 passengers in 9.8 s; one train in 0.08 s (median) and at most 0.27 s. Sales kept 99.8%, and 97% in the worst second, with a p99 of 23 ms. | |
| `takeover` | Voting 0.15 s; serving and rejoin 1.28 s; worst second 97% | 1 s: missed |
| `failover --fault kill` | Gaps of 21, 46 and 15 ms | 50 ms: met |
| `failover --fault silent` | Gaps of 561, 531 and 523 ms | 600 ms: met |
| `restart --duration 25s` | A gap of 5.8 s; all five complete after 8.5 s | 3 s: missed |
| `rejoin --outage 3s --disk intact,empty`, the intact disk | Voting 1.15 s; serving and rejoin 3.03 s; worst second 97.5%; 237 MB received | 1.5 s: missed |
| The same run's empty disk, 0.6 million commands behind | Voting, serving and rejoin 5.32 s; events complete after 23.7 s; worst second 95%; 2.39 GB received | 3 s: missed |
| `throughput --rates 250k,300k` | Neither was sustained: p99 of 58 and 57 ms, with no failed command | 1 million/s: missed |
| `latency --duration 40s` beside one consumer of the feed and an archiver | The feed's lag: median 19 ms, p99 146 ms, at most 221 ms; 50 bytes for each command. The archive's lag: median 0.4 s, p99 not measured. The sales: p99 305 ms, worst second 61%. | |

The host withheld 121 s of processor time during the silent failover, 83 s during the short outages, 51 s during the run with the feed, and under 30 s during each other run.

The consumer called `EventFeed.readIndexedPage`, and an event's lag is its arrival minus its log time. The archive's lag is the age of `cinnabar_archive_time_seconds` in `archive.prom`,
sampled each 100 ms. Both omit the first 20 s of the load. Over 1% of the archive's samples found no such time, probably because its first base was unfinished; the median counts
them as slow. This run does not tell whether the consumer, the archiver's base or the host slowed the sales.

## Peers

One run each, with the commands of [the manual](../docs/performance.md#peers). The peers execute on one thread and restart with an empty disk, so Cinnabar's comparable run is the one with an empty disk.

| | Cinnabar | Aeron Cluster | SOFAJRaft |
|---|---|---|---|
| Rejoin with an empty disk, s | 5.3 | 63 | 129 |
| Its backlog, million commands | 0.6 | 1.05 | 4.5 |
| Survivors' worst second, % | 95 | 0 | 30 |
| `latency`: median and p99, ms | 3.5 and 35, in 60 s | 3.0 and 10, in 30 s | Not run |

SOFAJRaft took 29 to 42 s for an earlier release, and the difference was not examined. Against 29 s, the target of a tenth of each peer's time is missed, so these single runs do not establish it.
The target of half the best peer's p99 is missed.

## Not run on this machine at this commit

- `rejoin` of the leader, with tickets, with an old disk, with `--route replay`, with `--quorum`, under further faults, at three times saturation, and with 10,000 connections.
- Every scenario with the large state.
- `latency` for 5 minutes and over HTTP, `soak`, `checkpoint`, `burst`, `hot-train`, `execution`, `reads`, `uneven-links`, `sites`, `reader-restart`, and changes of the voters at peak.
- A search for the highest `throughput`, and the peers' `throughput`.
