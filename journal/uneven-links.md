# Uneven links

## Problem

Real tickets make a log of 83 MB/s at 200,000 commands/s, and one connection between two virtual machines carried 48 to
118 MB/s. A payload went directly from its origin to each replica, so the origin's path to each had to carry all of its
payloads. Behind one slow path from the leader, a healthy follower alternated between refusing and catching up.

"Separate machines" are five 8-core virtual machines with TLS, joined by tunnels that use their cores; hosts withheld up to
35% of a machine. "Limited" is 42 MB/s for a path. Unless stated, a figure is **one run** of 8 to 12 s with 300 MB of state,
so differences of a few percent, or of a third in p99, are not established.

## Candidates

| Candidate | Evidence | Verdict |
|---|---|---|
| None | One limited path, clients choose: sales held at 97%, but that follower served in 7% of the samples, and then in none. With every command sent to the leader: 88% (one command in each frame, no retries), and it served in 48%. | The failure. The earlier fall to 60% did not recur, because these clients move to other replicas. |
| Spread the origins | The clients already do this when every path is limited, since every replica is then equally slow: 96%, and all served. With one limited path they do not, because the leader still answers fastest. | Depends on the clients, so it fails for one that reaches a single replica. |
| Move leadership | With the limited path between two followers instead, the old code sold 98% and all served. | Cures one slow path, but no leader is better when every path is limited. Not built. |
| Several streams for each pair | Not built or measured. | Helps against the limit of one connection, but not against that of a path. |
| Fetch payloads from any peer | Not built or measured. | A fetch starts only after the reference has arrived, so it adds a round trip to each payload, and some peer must still be pushed each one. |
| **Relay around paths that have a queue** | Below. | Chosen: it depends on neither the clients nor the leader, and sends no more copies. |

Always relaying would need no windows, but would add a hop to every commit on a healthy network. Choosing the route with
the least delay fails when every path is limited: direct is then never slower than two hops, so every queue grows. A
window makes the origin hold back although direct is shortest. Both were rejected by this reasoning, not by measurement.

## Result

2 GB of state, limits applied under load, phases of 10 s; seeds 1, 2 and 3. Every replica served in every sample.

| Phase | Worst second | p50, ms | p99, ms |
|---|---|---|---|
| No limit | 0.978, 0.976, 0.968 | 14, 13, 21 | 38, 36, 48 |
| One path | 0.970, 0.988, 0.975 | 13, 12, 19 | 43, 29, 40 |
| Every path | **0.944, 0.930**, 0.958 | 27, 32, 30 | 74, 80, 67 |

The target of 0.95 is missed twice. No command failed: a second falls short when latency rises by 50 ms within it. In
the run that I examined, that was one stall of 0.3 s, unrelated to the onset or to a checkpoint. Earlier traces showed
single paths whose round trip rose to 90 to 120 ms, like the tunnel stalls of [lagging followers](lagging-followers.md).

| Every path limited; commands go to | Worst second | p50, ms |
|---|---|---|
| One client that chooses | 0.967 | 27 |
| The leader alone | 0.934 | 27 |
| One follower alone | 0.903 | 49 |

With the leader as the only origin, each of its paths carried 24 to 29 MB/s, against a minimum of 21. Offered 500,000/s, the
limited cluster sold 376,000/s, with no election.

The standard workload without limits had a p50 of 9.2 ms before and after, and a p99 of 38 and 59 ms, in one run each.

On one machine there is no full-size figure: other jobs kept its 32 cores at a load of 55 to 105, and it could not sell
100,000/s even without limits. At 20,000/s, the worst second of seeds 1, 2 and 3 was 0.96, 0.94 and 0.99 without limits,
0.97, 0.96 and 0.99 with one limited path, and 0.87, 0.69 and 0.97 with all. Every replica served in every sample.

## Each change

| Change | Its own effect |
|---|---|
| Relaying, with the payload lane | The follower behind one limited path served in every sample instead of 48%. The lane was not measured by itself; a test shows that a control message passes 24 MiB of unread payloads. |
| Large commands count less toward admission | 3 MiB is 37 ms of tickets. With the leader as the only origin and no retries, 12% were refused at 3 MiB and none at 12 MiB. |
| A queue target of 10 ms instead of 4 | Every path limited, leader alone: p50 36 against 29 ms, p99 63 against 109. See also the bursts below. |
| A timeout of 15 ms plus twice the mean round trip | Not measured by itself. With 50 ms plus twice the *latest* round trip, no timeout fired in stalls of 120 ms, because the limit rose with the stall. |
| A fetch delay that follows recent waits | Not measured by itself. With it, followers fetched at most 7 payloads a second in the traces that I read. A replica without clients knows no commit latency, and would otherwise fetch after 10 ms, over the slow path. |
| The leader distributes payloads from 1.5 KiB | Found by calculation: four followers' payloads of under 12 KiB each 0.75 ms can fill a limited path. Only the simulator covers it. |

## What failed

- A path counted as unreachable until its first acknowledgement. A relay without clients had never sent anything, so it
  reported every path as unreachable and nothing was relayed. The real cluster hid this, because its preload used every
  origin; the scripted simulation found it.
- I took refusals at one replica for a fault of the admission limit twice. The second time the cause was the benchmark:
  `submitTo` sends one command in each frame, and does not retry. `--entry` now uses ordinary clients with one address.

## Bursts

**The target is missed.** With 2 GB of state, two generators and two bursts, the worst second was 0.79, 0.79 and 0.77,
and p99 322, 194 and 206 ms, for seeds 1, 2 and 3. No command or read failed.

**Relaying probably makes bursts worse.** One burst with 300 MB of state, in two rounds; each cell is one generator's
worst second and p99:

| Build | Round 1 | Round 2 |
|---|---|---|
| Before | 0.91, 140 ms | 0.92, 60 ms |
| The payload lane, without relaying | 0.92, 128 ms | |
| Relaying | 0.86, 162 ms | 0.88, 163 ms |
| Relaying, with a queue target of 10 ms | | 0.86, 148 ms |

I kept it, because a slow path otherwise takes a replica out of service for as long as it lasts.

In a burst the replicas were 56 to 75% busy: 2.1 to 2.4 cores in the workers, over one in the tunnels, and half a core in
the core thread. Paths' round trips were at most 65 ms while commands took 150, so most of the delay is probably not
in the network. A higher admission limit did not help, in a run that a host disturbed.

## Bursts on the new state layout

Two generators, two bursts and 300 MB of state; one run for each row, with one generator's figures beside the other's. The first generator's host
withheld 10 to 35% of its time in the first three rows, and the machine was replaced for the last two, so the step between them is partly that.

| Variant | Worst second | p99, ms | Copies relayed |
|---|---|---|---|
| As above | 0.68, 0.64 | Over 1% failed | About a quarter, mostly toward the replica that was down |
| No relaying | 0.84, 0.87 | 299, 248 | 0 |
| A relay only if its own path has under half the queue | 0.64, 0.73 | Over 1% failed, 487 | |
| Payloads on their own thread, no relaying | 0.88, 0.89 | 136, 139 | 0 |
| That thread, the comparison of queues, and windows that shrink only after 30 ms of queue | 0.88, 0.88 | 135, 135 | 1 to 5% |

**Comparing the queues alone did not help**, although it was the planned cure. The core thread, which also encrypted and decoded the payloads, was
busy 57 to 72% of the time on average, and so presumably saturated in the bursts. A payload's delay was taken when that thread reached it, so a busy core looked like a queue
on every path, each at another moment. The payload lanes now have a thread, which also takes the time of arrival, and the core thread fell to 41 to 50%.

The comparison stayed, because a peer that is slow on every path, such as one that is rejoining, should be served directly. The delay of 30 ms did not: it
failed the scripted scenario with small payloads, and its own gain was not measured.

With 2 GB of state, seeds 1, 2 and 3:

| Scenario | Worst second | p99, ms |
|---|---|---|
| One path limited | 0.984, 0.974, 0.984 | 33, 38, 29 |
| Every path limited | 0.979, 0.987, 0.987 | 30, 39, 29 |
| Bursts | **0.84, 0.93, 0.85** | **196**, 93, **171** |

The limited paths are easier than before for another reason too: above 32 MB/s of log the clients now use the followers, so one path carries
about a quarter of the log.

**Bursts still miss the target.** The cluster carries the doubled load, but a second falls short by as much as the latency rises within it, and 95%
allows 50 ms. Stalls of 200 to 380 ms remain. In a burst the processors are 55 to 72% busy, and each disk writes 300 to 420 MB/s: the log, the details again,
and a checkpoint every 4 s. The two worse runs also had a replica whose host withheld up to 20% of its time, with only one replica to spare. Neither cause was isolated.

## What remains

- A payload under 12 KiB reaches the leader only directly, and a follower fetches only from the leader.
- A path that stalls for control messages too still delays that follower's reads, and its clients' commands.
