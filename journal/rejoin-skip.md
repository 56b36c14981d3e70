# When a rejoin skips

## Problem

A replica counted toward the majority only when it had stored the whole state: 10 to 33 s on separate machines. The skip point
(`docs/consensus.md`) makes it safe to vote earlier, but a skip discards the local log. A replay must then pull everything since
the local checkpoint, which is up to 42 s of log, instead of the outage.

## Options

| Option | Outcome |
|---|---|
| Always skip | By arithmetic, an outage of 3 s would move up to 840 MB instead of 60, and cost a complete copy meanwhile. |
| Skip when the plan is a transfer | Voting would wait for the plan, and a long replay would not vote at all. |
| Pull for a fixed time, then skip | Delays every long outage by that time. |
| Keep the old log readable after the skip | The best for bytes, but the log would have two ranges, on disk and after a crash. [Built later](#the-old-log-stays-readable), without the second part. |
| **Skip when the missed log exceeds 112 MiB**, or when a transfer runs | Chosen. One peer's status decides, a round trip after the connection. 112 MiB is the pull buffer, and 0.3 to 0.6 s at the measured 190 to 400 MB/s. |

The rule has no state, so it also covers a replica that falls behind while it pulls, and one that already has a gap.

Stale replicas skip too, and still count in no quorum. An empty disk thus takes the live log from the leader during its transfer,
instead of pulling it afterwards.

## Result

One run each of `bench rejoin --state 1GB --backlog 8000000 --backlog-rate 400k`, on one machine that other work overloaded, unevenly.
They show the order of the stages, and are no comparison of speed.

| Version, disk | Normal p99, ms | Peer connected, s | Skipped, s | Voting, s | Checkpoint stored, s | Serving, s |
|---|---|---|---|---|---|---|
| 0.1.2, intact | 23 | 0.9 | | 5.1 | 4.7 | 5.5 |
| Skip, intact | 109 | 1.9 | 3.0 | 3.6 | 12.0 | 17.3 |
| 0.1.2, empty | 15 | 1.4 | | 6.6 | 6.2 | 7.0 |
| Skip, empty | 12 | 1.3 | 1.4 | 6.4 | 6.3 | 7.3 |

In the second row the leader's connection arrived a second after the others'.

## What failed

- The checkpoint that closes a gap after a replay is not at a marker. Its digest was published like any other, and the simulator's
  oracle, which like the peers has digests only at markers, rejected it. Such a checkpoint now publishes none.
- `isVoting` had meant "needs nothing from its peers", and the benchmark, the fault harness and the simulator all waited for it. Left
  alone, the benchmark would have ended a rejoin at stage 2. They now wait for a complete copy, and `--quorum` strikes at stage 1.

## The old log stays readable

After an outage of 3 s, voting took 1.8 to 2.2 s on separate machines, against 1 s after an outage of two minutes. The pull of 60 MB
was estimated at 0.3 s, but it competes with the loading of the checkpoint in a process whose code is not compiled yet. On one busy
machine, 0.9, 1.3 and 1.7 s passed from its first byte to the vote, and it moved 104 to 141 MB, since the live log is pulled too.

The two ranges need not survive a crash. The files that a skip replaces were already kept open for recycling, so they now stay
readable until a checkpoint passes them, and nothing changes on disk or in Raft. A replay executes them, pulls only the missed
entries, and closes the gap with a checkpoint. That checkpoint is the price, so up to 14 MiB is still pulled.

After an outage of 3 s, with the [faster start](rejoin-startup.md#from-the-launcher-to-the-vote), a replica then voted after 0.36 to 0.60 s on one machine and 0.67 s on
separate ones, and received 0.8 times the missed commands' size. **It became a complete copy 1.2 to 1.5 s after it served on one machine, and 3.8 s on separate
ones**, where it had needed no checkpoint before.

## Commits that depend on the replica

With two others killed when it votes, the worst second was 63, 78 and **4%** on separate machines, with gaps of 0.37, 0.12 and 0.90 s, and no election. The target
of 95% is missed. Two stalls were found and removed, [the cached profiles and a spare log file](rejoin-startup.md#the-cached-profiles-did-harm). In a later profile on one
machine the log's thread was mostly idle, while the core thread had no idle time in its first second and waited for the compiler's queue in a third to a half of it.
The gap of 0.90 s is not explained. One suspect is the fetch of payloads that were shared before the replica had connected to their origins: each waits up to 100 ms first.

## Open

With a gap no log is discarded, so a replica whose transfer cannot finish fills its disk.
