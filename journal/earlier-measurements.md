# Measurements of earlier releases and builds

The manual has only current figures. These are the runs that it listed for releases 0.1 and 0.2, and for the first builds after them.

[Benchmarks](../docs/benchmarks.md) defines the workload and the measurements. Unless stated, a cluster has five replicas and 2.2 to
2.6 GB of state, sells 200,000 commands/s, and every run verified. Every command starts with `bin/cinnabar bench`. A list has one
value for each run.

| Hardware | Description |
|---|---|
| One machine | A virtual machine with 32 AMD EPYC cores for the replicas and the generator. Its one disk writes 1.0 to 1.9 GB/s, but **0.3 to 0.55 GB/s for up to 25 s at a time** under heavy writes. |
| Shared machine | The same, beside builds, on a host that takes freed memory back. Rows marked † ran there. |
| Separate machines | 8 cores each, with TLS. Their network is a tunnel on those cores, with a round trip of 2 ms. Processor speeds vary by up to a factor of 2, and the first touch of memory costs 4 to 5 s of processor time for each GB. |

## Rejoin and takeover

`bin/cinnabar bench SCENARIO` on one machine with 32 AMD EPYC cores, seeds 1 to 3 or one run.

| Scenario | Voting, s | Serving, s | Rejoin, s | The receiver's processor time, s |
|---|---|---|---|---|
| `rejoin` | 0.90, 0.85, 0.77 | 2.8, 2.6, 2.7 | 3.3, 3.2, 3.3 | 27, 25, 26 |
| `rejoin --outage 3s` | 0.95 | 2.7 | 2.7 | 22 |
| `takeover` | 0.14 | 1.2 | 1.3 | 6 |

## Twice the peak

`latency --rate 400k --duration 30s` on one machine, alternated. **This build is slower than 0.2.0 at that rate**, and the cause is not known.

| | 0.2.0 | Current |
|---|---|---|
| Median, ms | 15, 15, 24 | 33, 37, 45 |
| p99, ms | 102, 96, 10,000 | 350, 582, 502 |
| Worst second, % | 89, 86, 31 | 71, 69, 69 |
| The replicas' cores | 14.0, 14.0, 13.4 | 13.1, 12.6, 12.8 |

## What the fixes of 0.2.0 cost

Alternated runs on one machine. An [earlier comparison](cost-of-fixes.md) had a rejoin of 12.9 s, and one whose p99 never settled on a contended host.

| | Commit `8a3e90a` | Commit `94dad88f` |
|---|---|---|
| `rejoin`: voting, s | 0.65, 0.60, 0.79 | 1.02, 1.05, 1.03 |
| Serving, s | 2.2, 2.2, 2.1 | 2.4, 2.6, 2.5 |
| Rejoin, which includes a normal p99, s | 2.8, 2.8, 2.7 | 2.9, 3.2, 3.0 |
| Survivors' worst second, % | 97, 95, 99 | 98, 98, 97 |
| Received, GB | 0.95, 1.01, 1.01 | 1.01, 1.01, 1.01 |
| Largest resident memory, GB | 3.4, 3.3, 3.3 | 3.4, 3.4, 3.4 |
| `latency --duration 20s`: p99, ms | 28, 86, 7.6 | 22, 86, 8.3 |
| Its median, ms | 2.7, 2.7, 2.4 | 2.8, 3.8, 2.9 |

Longer runs, `latency --duration 70s`, had a p99 of 34, 7.3 and 8.0 ms at `8a3e90a`, and of 11, 30 and 9.6 ms at `0e040769`. The medians were 2.8, 2.4 and 2.4 ms,
and 2.7, 2.8 and 2.6 ms. The later commit has a few slow seconds in each minute, which may be the digest of every byte; that was not isolated.

With `--details 500 --rate 100k` on one shared disk, **the rejoin misses 80%**, and so do two of three runs without a rejoin. These runs of commit `0023fba7` and its
parent were alternated. The disk alone does not explain the run with 16%, whose cause is not known. [Earlier runs](cost-of-fixes.md) kept 52 to 92%, and 70 to 84% at `8a3e90a`.

| Scenario | Worst second, % | Serving, s | Rejoin, s |
|---|---|---|---|
| `latency --duration 130s` | 91, 79, 67 | | |
| `rejoin --backlog 12M` | 78, 16, 73 | 1.9, 2.6, 2.2 | 4.5, 19, 20 |

With the standard workload at `7aff4ab0`, one `rejoin --replicas 7` kept 83% and served after 3.7 s. One `rejoin --pair --disk empty` kept 90% and served after 11.5 s.

**All figures below precede these fixes.** The rejoin figures are of commits `9d8f634` and `c2c7a45`, and the others of commits shortly before them. Most stored a checkpoint
every 4 s, which is now every 16 s with the standard workload; that lengthens the replay after a short outage. The host of the separate
machines withheld up to a fifth of their time, varying by the minute, so only figures in one table compare.

## Rejoin

The replica is 24 million commands behind and has an intact disk, unless the row says otherwise. On one machine the disk limits the
rejoin: it moves about 3 GB at 1 to 2 GB/s. Five replicas with tickets write 950 MB/s, which this disk does not
sustain. Do not let replicas share a disk in production.

| Separate machines: `rejoin --cluster FILE --replica 4` | Voting, s | Serving, s | Rejoin, s | Survivors' worst second, % |
|---|---|---|---|---|
| Target | 1.5 | 3 | 4 | 95 |
| Standard, seeds 1 to 3 | 0.84, 1.00, 0.82 | 10.8, 7.2, 7.3 | **31.7**, 7.2, 7.3 | Not reported, 96, 98 |
| 0.1.2, alternated with them | 8.4, 7.0, 7.5 | 9.2, 7.5, 8.2 | 9.2, 7.5, 8.2 | 99, 96, 98 |
| Standard, other machines, seeds 1 and 2 | 0.67, 1.16 | 5.1, 8.8 | **15.9, 15.8** | 94, 90 |
| 0.1.2, alternated with them | 7.4, 7.4 | 7.8, 7.9 | 7.8, 7.9 | 98, 69 |
| `--details 500`, seeds 1 to 3 | 1.02, 1.06, 0.85 | 13.8, 12.5, 12.3 | 13.8, 13.5, 13.3 | 96, 95, 93 |
| The same at `6bb8bf7`, seed 1, when the normal p99 was twice as high | 1.24 | 15.6 | 15.9 | 82 |
| 10.5 GB with `--details 500` | 0.83 | 12.1 | 17.4 | 89 |
| The same after outages of 15 s | 0.75, 0.89 | 10.2, 11.3 | 10.2, 11.3 | 97, 96 |

The receiver's processors limit the standard rejoin. It needs about 33 s of processor time on 8 cores, a third of it to touch new
memory. In the three bold runs the replica was complete after 5 to 11 s, but the probes' p99 stayed above twice the normal for
longer. The whole cluster's p99 had risen too; in one run that began during the outage, and in the others the cause is not known.
The run of 31.7 s was stopped before its verification.
With tickets the link is the limit: 2.1 to 2.4 GB arrived, and the replica fell behind the leader once more in each run, during which
it did not vote for some seconds. With five replicas up, no peer sent over 41% of the bytes.

| One cluster on separate machines, one run each | Voting, s | Serving, s | Rejoin, s | Survivors' worst second, % |
|---|---|---|---|---|
| An outage of 3 s; 0.86 times the missed log moved | 0.72 | 8.5 | 9.2 | 99 |
| An outage of 40 s | 0.99 | 8.0 | 8.0 | 98 |
| The same, and a source is killed | 0.73 | 9.2 | 9.2 | 97 |
| The same, and a source pauses for 2 s | 0.78 | 7.8 | 7.9 | 98 |
| The same, and two replicas recover | 1.15 | 8.8 | 8.8 | 97 |
| The leader, after 20 s | 1.07 | 8.9 | 9.0 | 97 |
| An empty disk; 2.8 GB moved | 10.9 | 11.1 | 11.1 | 99 |
| After 20 s; two others are killed 1.2 s after the start, and return 21 s later | 0.89 | 8.3 | 22.9 | 52 |

- **A link of 500 Mbit/s with 20 ms of delay:** the replica voted after 0.9 s, served after 18 s and was complete after 23 s. The run was not verified.
- **12.6 GB on three replicas †,** with 6 million missed commands: voting took 0.52, 0.78 and 0.79 s, serving 3.0 to 3.9 s, and the
  rejoin 9.5, 11.9 and 12.2 s. The worst seconds were 84, 95 and 86%. **No rejoin has been run with 20 GB,** which does not fit that disk.
- **`--route replay`** executed 12 million commands in 10.8 s on one machine. The target is 24 million in 6 s.

## Peers

[Benchmarks](../docs/benchmarks.md) lists the peers' settings. They execute on one thread, and get their best case: a snapshot that is
finished before the clock starts, and none during the other measurements. The rejoin rows are from one machine, with a checkpoint
every 4 s. A peer discards its disk there, which is its faster route, while Cinnabar keeps its own. The last two rows are of
release 0.1 and its inventory.

| One machine | Cinnabar | Aeron Cluster | SOFAJRaft |
|---|---|---|---|
| `rejoin`, s | 5.0, 2.8, 3.3 | 75, 51, 115 | 29, 39, 42 |
| Survivors' worst second, % | 78, 85, 88 | 0 | 21, 16, 6 |
| `throughput`, thousand commands/s | 400, 400, 500 | None of those tried, 300, 300 | 200, 200, 250 |
| `latency`: p99 at 200,000/s, ms | 4.6, 6.0, 6.8 | 8.9, 10.9, 76 | 35, 58, 75 |

The targets are a rejoin 6 times as fast as the best peer's, twice its throughput, and half its p99. The rejoin's medians differ by a
factor of 11.6, and the worst pair by 5.8. On the earlier inventory Aeron rejoined in 22.5 to 139 s and SOFAJRaft in 25 to 28 s. Why both are
slower now is not known; they share the replicas' JVM options, which now limit inlining. Against 22.5 s the factor is 6.7.

```sh
export CINNABAR_JAVA_OPTIONS=-Dpeers.lingerMicros=2000
bin/cinnabar bench rejoin --system aeron --disk empty --backlog 1M --warm-up 2s --window 1s
bin/cinnabar bench rejoin --system jraft --disk empty --backlog 1M --warm-up 2s --window 1s
export CINNABAR_JAVA_OPTIONS=-Dpeers.lingerMicros=1000
aeron=$(echo --start-option=-{Daeron.yieldWhenIdle=true,Xms6g,Xmx6g,Xmn4g,XX:+AlwaysPreTouch})
bin/cinnabar bench latency --system aeron --warm-up 20s --duration 30s $aeron
bin/cinnabar bench latency --system jraft --warm-up 20s --duration 30s
CINNABAR_JAVA_OPTIONS+=' -XX:-UseG1GC -XX:+UseZGC -XX:ZCollectionIntervalMinor=0.5'
bin/cinnabar bench throughput --system aeron --threads 4 --rates 260k,300k,340k,380k,420k $aeron
bin/cinnabar bench throughput --system jraft --threads 4 --rates 200k,250k,290k
```

The peers' shorter backlog only reduces what they copy.

## Request path

These rows have two runs or fewer, and those marked ‡ include one that was stopped before its verification.

| Separate machines, alternated | Current | 0.1.2 | Target |
|---|---|---|---|
| `throughput` ‡: p99 at 600,000/s, ms | 35, 47 | 84 | 50 at 1 million/s, missed |
| The same at 800,000/s ‡ | 120 | 87 | |
| `latency --duration 30s`: p99, ms | 13.5, 25 | 14.6, 16.5 | 10, missed |
| Its p99.9, ms | 18, 32 | 21, 25 | 25, met once |
| `reads --rates 400k` ‡: p99, ms | 18.6, 16.0 | 23.8 | 10, missed |
| `hot-train` ‡: commands/s | 500,000, the highest tried; 600,000 | | 80% of `throughput`, met |

On one machine with its files in memory, `throughput --state 1GB --rates 700k --directory /dev/shm/bench` had a p99 of 37 ms, and 900,000/s one of 590 ms: one
run each, without the change feed's files, and with the scheduler's settings varied. A shared disk's slow phases allow about 500,000/s, and `burst` misses its
target in them. The [journal](peak-throughput.md) has the limits.

On separate machines execution limits the throughput, at 4 to 4.5 µs of a worker's time for each command. A program that only makes a commit's two round trips
had a p99 of 4.5 to 12 ms on these machines; the [journal](write-path.md) has the rest of the latency.

| Scenario | Separate machines | One machine † | Target |
|---|---|---|---|
| `failover` after a kill, 0.2 to 1 GB: gaps, ms | 25 to 52, of six; one of the two runs did not verify | 15, 27, 39 | 100 and 50, met |
| `failover` after a silent loss, ms | 561, 563 | 530 to 560 | 600, met |
| `uneven-links`, one path at 335 Mbit/s: worst second, % | 98, 97, 98 | | 95, met |
| The same with every path | 98, 99, 99 | | 95, met |
| `burst --repeat 2`: worst second, %, and p99, ms | 84, 93, 85; 196, 93, 171 | | 95 and 100, missed |
| `checkpoint`: gap, ms, and worst second, % | 18; 99 | 93 to 178; 81 to 95 | 20 and 10; 95 |
| The same with one replica of 20 GB; extra memory 0.2% | | 12.4; 94.6 | 10; 95 |
| `restart`: gap, s, at commit `7589651` | | 6.9 | 5, missed |

[Checkpoints](../docs/checkpoints.md) states the bytes written for each command.

### Elections

Time from the loss of the leader to the first commit of the next, in simulated time with syncs of 1-5 ms (five
replicas, 50 seeds each, `ElectionTests`). Every run took one election.

| Loss | Round trip 2-6 ms | Round trip 50-54 ms |
|---|---|---|
| Killed | 20-51 ms | 240-279 ms |
| Silent | 520-551 ms | 741-779 ms |

### A sustained peak

| Scenario | Result | Target |
|---|---|---|
| `latency --interface http --threads 8 --duration 20s`, one machine, one run each | p99 of 31 ms at 60,000/s and 104 ms at 80,000/s; 120,000/s overloads it | 50 ms at 200,000/s, [missed](http-peak.md) |
| `rejoin --interface http --threads 8 --rate 60k --outage 20s`, one run | Serves after 6.8 s; worst second 84% | 10 s at 200,000/s, not run at that rate |
| `retention --engines 4`: a billion commands and 62 million retries | The state stays at 433 MB from day 108 to day 180; no retry applies twice | Met |
| The standard workload on the engine alone, at a fortieth of its size and rate: growth in minutes 20 to 30 | 0.16 bytes for each command, [falling with time](timed-ids.md#results) | 0.1, missed |

## Execution

The engine alone, alternated with 0.1.2, in million commands/s. It discards the details, which 0.1.2 keeps in memory.

| `execution` | Current | 0.1.2 | Target |
|---|---|---|---|
| One worker, 2 GB, 8 cores | 0.54, 0.62, 0.43, 0.50 | 0.33, 0.36, 0.40, 0.30 | 3 times, missed |
| 8 workers | 2.8, 2.7, 2.6, 2.5 | 2.4, 2.4, 2.2, 2.1 | 2.5 times, missed |
| 24 workers, 300 MB † | 2.5, 3.4, and 0.7 when other programs took the cores | 1.9, 1.5, 1.6 | No drop |

A command costs about 0.5 µs of cache misses and 3,700 instructions, with [no peak](execution-in-images.md#roofline).
The client operations take the same time as in 0.1.2 at the median; retiring a train with 8,192 bookings takes 3.1 ms instead of 1.5.

## Measured on release 0.1

These sections have not been repeated on the current state layout. The [journal](README.md) has that release's other runs.

### Client operations

`operations --replicas 3 --repeat 60` on the shared machine, one run of 0.1.1: from 1 seat to 64 seats on each of 8 departures, commands
take 1.7 to 3.3 ms at the median, and reads 1.0 to 2.5 ms. The manifest of a full train of 8,192 bookings takes 6 ms.

### HTTP

One request at a time takes these medians, on 32 shared cores at a load average of about 70. *Large* is at the limits:
128 stops and 8,192 seats per departure, and bookings of 8 departures, 512 seats and 128 KiB of details.

| Operation | Small, ms | Large, ms | Large request and response |
|---|---|---|---|
| Hold | 2.6 | 6.1 | 89 kB |
| Buy, purchase | 2.7, 2.6 | 5.0, 4.5 | 220 kB, 175 kB |
| Exchange | 3.0 | 7.6 | 264 kB |
| Extend, release, cancel, erase details | 2.8-2.9 | 2.6-3.1 | 0.3 kB |
| Booking by reference, by id | 1.6, 1.7 | 2.7, 3.6 | 224 kB |
| Availability of one range | 1.4 | 1.6 | 0.3 kB |
| Availability search, 1 or 64 ranges | 1.6 | 3.7 | 25 kB |
| Seat map, departure | 1.4 | 3.5, 3.4 | 551 kB, 367 kB |
| Manifest, 1 or 1,000 bookings | 1.7 | 7.0 | 418 kB |
| Load one departure | 2.8 | 6.1 | 369 kB |
| Bulk load, 1 or 100 departures of 800 seats | 3.0 | 24 | 598 kB |
| Block or unblock, 1 or 8,192 seats | 2.6 | 16 | 563 kB |
| Close sales, retire | 2.5 | 2.4 | |
| Status or `/readyz`; `/v1/cluster`; `/metrics` | 1.0; 2.9; 4.1 | | |

### Command line

Wall seconds of `bin/cinnabar ...`, one run each, against `cinnabar dev` (five replicas) on one 32-core machine that had
other work (load average 40 to 60). Starting the JVM and connecting take about 0.55 s of each.

| Command | Small | Large | The large input |
|---|---|---|---|
| `hold`, `buy`, `purchase`, `extend`, `release`, `exchange`, `cancel`, `booking`, `erase-details` | 0.6 to 0.7 | 0.6 to 0.9 | 8 trains, 512 seats, 128 KiB of details |
| `availability` | 0.6 | 1.0 | 64 departures of 8,192 seats and 128 stops |
| `seats`, `departure`, `block`, `unblock`, `close-sales`, `open-sales` | 0.6 to 0.7 | 0.6 to 0.8 | 8,192 seats |
| `retire` | | 0.6 | 98,304 bookings |
| `manifest --csv --details`; `manifest --json` | 1.0; 1.2 | 5.1; 3.4 | 98,304 bookings with 200 bytes of details |
| `status`, `transfer-leader` | 0.6 | 0.7 | 188,000 departures |
| `verify digests`; `checkpoint` | 1.0; 2.1 | 1.7; 4.4 | 188,000 departures |

`import` of generated feeds with 15 stops per trip and no train numbers, into one replica; seconds of single runs on the
busy machine. The next edition renumbers every trip and moves it by three minutes.

| Feed | Departures | First | Next edition |
|---|---|---|---|
| 9,000 trips, 8 days | 72,000 | 11 | 25 |
| 36,000 trips, 8 days | 288,000 | 32 | 95 |

### Log

Range of three runs on a 32-core virtual machine with ext4, shared with other builds:

```sh
source bin/find-jdk.sh
mvn -q -pl storage -am test-compile
$JAVA_HOME/bin/java -Xms1g -Xmx1g -XX:+AlwaysPreTouch \
  -cp storage/target/classes:storage/target/test-classes:protocol/target/classes \
  io.cinnabar.storage.log.LogBenchmark EMPTY_DIRECTORY
```

Run it again with the printed checkpoint index as a second argument to time the open.

| Measurement | New files | Recycled files |
|---|---|---|
| Append to sync, 5,000/s of 4 KB, p50 / p99 | 0.23-0.36 / 1.2-3.1 ms | 0.21-0.24 / 1.6-2.4 ms |
| 20,000/s of 1 KB | 0.25-0.28 / 1.4-2.6 ms | 0.25 / 1.2-1.5 ms |
| 5,000/s of 32 KB | 0.26-0.32 / 2.7-3.1 ms | 0.25-0.39 / 1.7-3.5 ms |
| Bulk append | 0.8-1.3 GB/s | 0.9-1.4 GB/s |

| Measurement | Result |
|---|---|
| Verified reads of 1 MiB, one thread | 1.0-1.3 GB/s, 0.4-0.5 CPU seconds per GB |
| Verified reads of 256 KiB, one thread | 0.65-0.85 GB/s |
| Open of a 4.1 GiB log in a new JVM, without an AOT cache | 87-121 ms |
| Metadata write, p50 / p99 | 1.1-1.8 / 3.7-5.7 ms |

## Fault runs

The 100,000 seeds from 180,000,000 passed at commit `7aff4ab0`, at 62 a second on 18 threads of a busy machine.
Another seed can fail `PROGRESS`
through a [known issue](../docs/known-issues.md): a diverged replica of three, beside one that is beyond the log retention.

The runs on separate machines precede the fixes of 0.2.0. They used five 8-core AMD EPYC virtual machines with TLS, and `verify faults --client` beside
`bench latency --cluster`. Requests are those that got a result.

At commit `9d8f634`, a model-run check ran on 1.1 to 1.5 GB and disks of 8 GiB, while 200,000 commands/s were offered.
Its faults were aimed at gaps, and at replicas that served before they were complete. Every run stopped all five replicas once. None found a lost or
double sale, a stale read or a divergence.

| Faults | Hits during a gap; while serving incomplete | Requests | Commands/s | Result |
|---|---|---|---|---|
| 21 kills | 9; 0 | 1.3 million | 197,000 | Passed |
| 11 power losses, 2 partitions, 1 pause | 6; 1 | 1.2 million | 197,000 | Passed |
| With tickets: 5 power losses, 3 partitions, 5 pauses | 5; 4 | 1.3 million | 193,000 | Passed |
| With tickets: 2 power losses, 2 kills, 4 partitions | 4; 4 | 1.0 million | 186,000 | Passed |
| With tickets: 7 power losses, 2 partitions, and one disk limited to 200 MiB/s | 1; 0 | 1.6 million | 192,000 | That disk filled with [garbage](../docs/checkpoints.md) and its replica exited, so `PROGRESS` failed and the final audit did not run |

In both other runs with tickets, a replica briefly reported `DISK_FULL` after a rejoin. On one machine, `--seconds 300` passed
at commit `7aff4ab0`, with 34 faults and 44,000 sales.

Those power losses discarded unsynced writes in the page cache, but not direct writes, which the log uses. The simulator
covers the loss and tearing of those.

At commit `7aff4ab0`, two model-run checks with clients and checkers of their own found no violation on one machine: one in 248,000 commands and 378 faults on 3, 5 and 7
replicas, and one in 488,000 commands and 86 faults on five. Eight upgrades from four earlier builds, half of them after a kill under load, and 19 restores lost nothing.

## The performance page before the measurements of release 0.3.0

Its figures are of builds between 0.2.0 and 0.3.0, or of earlier releases where marked †. It has the peers' commands for `throughput`.

### Rejoin

The replica is 24 million commands behind and has an intact disk, unless the row says otherwise.

| Scenario | Voting, s | Serving, s | Rejoin, s | Target, s |
|---|---|---|---|---|
| `rejoin`, one machine | 1.5, 1.0, 1.0 | 4.0, 2.9, 3.0 | **5.2, 13.0, 9.0** | 1.5 |
| Release 0.2.0, alternated with it | 1.1, 1.1, 1.0 | 3.1, 2.9, 2.8 | 3.5, 3.6, 3.4 | |
| `rejoin --outage 3s` | 0.95 | 2.7 | 2.7 | 1.5 |
| `takeover` | 0.14 | 1.2 | 1.3 | 1 |
| `rejoin`, separate machines, seeds 1 to 3 | 0.9, 1.3, 0.7 | 5.3, 6.8, 3.8 | 8.3, 6.8, 3.8 | 4 |
| The same with `--details 500` ‡ | | 5.2, 8.8, 47 | 6.5, 10.4, 47 | |
| The same with 15.5 GB on disks of 25.6 GB ‡ | | 14 | 67 | |
| The same with an empty disk | | 62 | 62 | |
| `rejoin --replicas 3 --details 500 --state 20GB --trains 17000 --disk-size 31GB`, one machine, disks in memory | | 3.3 | 66 | 8 |

In the first row the replica was complete after 3.3 to 4.2 s, and the survivors' worst second was 96, **70** and 85%. The later rows are of builds before it.
Rows marked ‡ were not verified. They and the empty disk's give the replica's own time until it was complete. Between the separate machines TCP carried 370 to 790 MB/s, and
their host withheld up to 3 of 8 cores. The survivors' worst second was 92 to 97% with the standard workload, **7 to 92% with tickets, and 2 to 11% with
15.5 GB**; with 20 GB on one machine it was 97%.

### Sustained peak

| Scenario | Result | Target |
|---|---|---|
| `latency`, separate machines † | p99 of 13.5 and 25 ms | 10 ms |
| `latency --rate 400k --duration 30s`, one machine | p99 of 350, 582 and 502 ms | 50 ms |
| `throughput`, separate machines † | 600,000/s in two runs, one not verified | 1 million/s |
| `throughput --state 1GB --directory /dev/shm/bench`, one run without the feed's files | 700,000/s; a shared disk allows about 500,000/s | 1 million/s |
| `latency --interface http --threads 8 --duration 20s`, one run each | p99 of 31 ms at 60,000/s, and 104 ms at 80,000/s | 50 ms at 200,000/s |
| `GET /v1/trips` with 9,000 trains, three replicas on 16 shared cores, no sales or TLS, one run | 23,400/s with a p99 of 7.1 ms | 20,000/s for each replica; 10 ms |
| `retention --engines 4`: a billion commands and 62 million retries | The state stays at 433 MB; no retry applies twice | The same |
| `execution`, one worker; 8 workers † | 0.5; 2.6 million/s | 1; 5.2 million/s |
| `failover` after a kill; after a silent loss † | Gaps of 15 to 52 ms; 530 to 563 ms | 50; 600 ms |

### Peers

These runs on one machine are all of an earlier release. The [peers](../docs/benchmarks.md#peers) execute on one thread, and get their best case. A peer discards
its disk for a rejoin, which is its faster route. On an earlier inventory, the best peer's best rejoin took 22.5 s.

| | Cinnabar | Aeron Cluster | SOFAJRaft |
|---|---|---|---|
| `rejoin`, s | 5.0, 2.8, 3.3 | 75, 51, 115 | 29, 39, 42 |
| Survivors' worst second, % | 78, 85, 88 | 0 | 21, 16, 6 |
| `throughput`, thousand commands/s | 400, 400, 500 | None of those tried, 300, 300 | 200, 200, 250 |
| `latency`: p99, ms | 4.6, 6.0, 6.8 | 8.9, 10.9, 76 | 35, 58, 75 |

```sh
export CINNABAR_JAVA_OPTIONS=-Dpeers.lingerMicros=2000
bin/cinnabar bench rejoin --system aeron --disk empty --backlog 1M --warm-up 2s --window 1s
bin/cinnabar bench rejoin --system jraft --disk empty --backlog 1M --warm-up 2s --window 1s
export CINNABAR_JAVA_OPTIONS=-Dpeers.lingerMicros=1000
aeron=$(echo --start-option=-{Daeron.yieldWhenIdle=true,Xms6g,Xmx6g,Xmn4g,XX:+AlwaysPreTouch})
bin/cinnabar bench latency --system aeron --warm-up 20s --duration 30s $aeron
bin/cinnabar bench latency --system jraft --warm-up 20s --duration 30s
CINNABAR_JAVA_OPTIONS+=' -XX:-UseG1GC -XX:+UseZGC -XX:ZCollectionIntervalMinor=0.5'
bin/cinnabar bench throughput --system aeron --threads 4 --rates 260k,300k,340k,380k,420k $aeron
bin/cinnabar bench throughput --system jraft --threads 4 --rates 200k,250k,290k
```
