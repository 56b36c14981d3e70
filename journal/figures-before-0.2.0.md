# Measurements that later ones replaced

These were in the manual until the runs for release 0.2.0.

## The first fixes of 0.2.0

`rejoin` on one machine, alternately. `c2154ca` has most of the fixes.

| | Commit `8a3e90a` | Commit `c2154ca` |
|---|---|---|
| Voting, s | 0.77, 0.80, 0.69 | 0.89, 0.81, 0.97 |
| Serving, s | 2.4, 2.2, 2.2 | 2.4, 2.4, 2.5 |
| Rejoin, s | 3.0, 2.8, 2.9 | 3.1, 2.9, 3.1 |
| Received, GB | 0.95, 0.95, 0.95 | 1.09, 1.09, 1.01 |
| p99 before the kill, ms | 8, 10, 10 | 25, 26, 11 |
| Largest resident memory, GB | 3.4, 3.4, 3.4 | 3.5, 3.4, 3.5 |

The higher p99 may come from the digest of every byte once a minute; that was not isolated. Three runs of the later commit `9219adb`, on a
host that withheld 2 to 27% of the processors' time, served after 10.0, 2.8 and 3.7 s, and kept 88, 98 and 95% in the survivors' worst second.

## Rejoin on one machine, before those fixes

The replica is 24 million commands behind and has an intact disk, unless the row says otherwise. **It votes 2 to 11 times sooner than
in 0.1.2, but is a full member little or no sooner.**

| One machine: `rejoin`, seeds 1 to 3 | Current | With a checkpoint every 4 s | 0.1.2 | Baseline `ed7b324` | Target |
|---|---|---|---|---|---|
| Voting, s | **0.91, 1.07, 0.98** | 0.70, 0.77, 0.66 | 2.4, 2.6, 2.8 | 5.0, 5.5, 5.3 | 1, missed once |
| Serving, s | 2.8, 2.6, 2.6 | 3.3, 2.1, 2.6 | 2.4, 2.6, 2.8 | 6.2, 5.7, 5.3 | 1.5, missed |
| Rejoin, s | **3.4, 3.3, 3.3** | 5.0, 2.8, 3.3 | 2.5, 3.0, 2.9 | 6.4, 9.7, 5.3 | 1.5, missed |
| Received, GB; 0.57 are missing | 0.95 | 0.95 to 0.97 | 1.5 | 1.8 to 2.6 | 0.75, missed |
| Survivors' worst second, % | 99, 94, 98 | **78**, 85, 88 | 97, 91, 92 | 78, 58, 91 | 95, missed once |
| Their p99 before the kill, ms | 7.4 to 8.6 | 19, 234, 96 | 5.0 to 5.2 | 185 to 475 | |
| Largest resident memory, GB | 3.4 | 3.3 | 5.3 to 5.4 | 5.9 to 6.0 | 3.9, met |

The last three versions were alternated. The first column is of commit `496cb24` with today's default interval, afterwards on another such machine.
The disk limits this rejoin: it moves about 3 GB at 1 to 2 GB/s. Five replicas with tickets write 950 MB/s, which this disk does not
sustain, so that row has no figure. Do not let replicas share a disk in production.

## The fault harness

These runs passed on releases 0.1.x. Machines are 8-core AMD EPYC virtual machines, and requests are those that got a result.

| Cluster | Options | Faults | Requests |
|---|---|---|---|
| One machine | `--seconds 80 --seed 12302 --rate 20000 --tls`, twice | 10 and 7 | 993,000 and 901,000 |
| One machine | `--seconds 300 --seed 964061709 --rate 20000 --replicas 7 --tls`, twice | 33 and 20 | 4,128,000 and 3,283,000 |
| Five machines, TLS, 2.7 GB of state | `--seconds 290 --seed 14201 --rate 10000 --client`, beside `bench latency --cluster` at 200,000 commands/s | Power loss of one, of two and of all five; an old and an empty disk; power loss during two recoveries; four partitions, two of them one-way; two pauses of the leader; a rejoin that served before it had all details | 2,201,000, and 69 million commands with the preload |
