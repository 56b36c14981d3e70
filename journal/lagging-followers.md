# Followers that lag

The machines are those of [rejoin on separate machines](rejoin-network.md). A temporary trace logged, for each second, the
bytes that a replica received on each path, its backlog at each stage, and the stages of a read. `ss -ti` sampled the
leader's connections.

## Falling out of the leader's tail

With `--state 5GB --details 500` at 200,000 commands/s, two of four followers replayed every few seconds, with no crash.

| MB/s into one follower | From the origins | From the leader |
|---|---|---|
| Current | 41 | 36 |
| After one stall of 0.2 s | 45 to 51, all unused | 61 to 67, the most that this connection carried; the log grew by 86 |

There were three causes:

1. The leader forgot that a payload was shared when it dispatched the entry. A follower more than a window behind, which
   is 0.1 s here, therefore got every payload again, on one connection that was slower than the log. It could never return.
2. The leader kept only 8 MiB for a follower that pulled, and the follower stopped at the start of the tail in its last
   heartbeat. Heartbeats queue behind the pulled log, so it was 17 MB behind by then, and planned again up to three times a second.
3. The origins kept sending to a replica that pulled the same entries: 45 of the 150 MB/s that a slow machine received.

| Change | Effect |
|---|---|
| References for 1.5 s after a payload's arrival; origins skip a peer that is catching up; the tail stands still for a follower within 32 MiB | Measured together: no replay in a minute of load. The preload, at 150 MB/s, still caused 46, mostly 0.1 to 0.2 s apart. |
| A replay continues until 3.5 MiB are left | 11 in the preload, on two followers, each after falling a whole 64 MiB behind. After a pause of 2 s, one replay of under 2 s. |
| References resume 50 ms after the origins' payloads do | Not measured by itself. Before, a handover could wait 250 ms for payloads that no origin had sent. |

No message changed: a replica that is catching up already asks every peer for its status each 50 ms.

| Outage of 60 s; alternating runs, two seeds | Before | After |
|---|---|---|
| The replica's replays in the minute before the kill | 20, 12 | 0, 0 |
| Its plans after the restart | 8, 8 | 1, 1 |
| Serving, s | 46.8, 41.3 | 32.3, 33.5 |
| Rejoin, s | 51.7, 58.0 | 39.5, 33.6 |

A third run of the new code served after 32.6 s and rejoined after 40.2 s; its counterpart was stopped early. The old code
did meet the criteria in these runs, between two of its replays.

**Tried and removed:** not fetching a payload while its origin still delivers earlier ones. It saves duplicates in theory,
but one stalled origin then delayed the follower by 120 ms, and pauses of 0.4 s ended without any fetch anyway.

**Not solved:** a follower whose host withheld three cores received no duplicate, and still replayed every 4 to 10 s. Most of
its window of 8 MiB was waiting for a sync. When I tried 16 MiB the host had stopped withholding, so that run shows nothing.
The payloads of the leader's own clients also still use one connection, which is the limit in the preload.

## Serving long before the rejoin

One run served after 32.6 s and rejoined after 40.2 s. The cause was one stall of the leader's connection, 8 s after the
replica began to serve: reads waited up to 190 ms for their index, while the replica's ticks, syncs and execution were normal.
A window tolerates 100 ms of slow probes, so each such stall postpones it by up to 10 s.

These stalls also hit followers that never restarted, up to four times a minute each. The round trip of that one connection
rises from 4 ms to 70-100 ms for about 0.2 s, so the delay is in the tunnel. My guess is BBR's round-trip probe on the tunnel's
own TCP connection. The replicas' connections make that probe too (a window of 4 packets for 0.2 s), but it explained few of the
long queues, so their congestion control was left alone.

The same stalls decide the limit: the probes' p99 before the kill was 32 to 388 ms in runs of one workload. A run with a quiet
baseline is the one that rejoins late. The earlier late runs have no trace, so this explanation is only likely for them. It cannot
apply to the run on one machine, which one more attempt did not reproduce.

**Wrong guess: the collector.** At 500,000/s the rejoined replica paused for 10 to 20 ms and marked continuously, against 5 ms
before its kill. But the survivors paused as long in the same period, which had checkpoints. A fixed marking threshold and regions
of 4 MiB lowered the pauses of 50 s from 580 to 496 ms, and an unchanged replica's fell from 490 to 369. The flags were not changed.
The heap does grow at the end of such a transfer, in pauses of 75 to 220 ms, but before the replica serves.

## The normal latency

`LatencyMonitor` moved its normal by 0.4% of the difference in each window, so a stall of 100 times the normal stopped counting
as an overload after 1.5 s. A window without any commit counted as undisturbed. Now a window counts as at most twice the normal,
and one without a commit reports the wait of the oldest payload.

My first version reported that wait whenever there was a leader. A review found that an intact replica that catches up keeps the
leader in office although nothing commits, so the only source would have stayed at its floor while all sales waited. The wait
now counts for 500 ms.

Three replicas shared one throttled disk, and one rejoined with an empty disk. Each cell is the mean of six runs in rotating
order: the rejoin in seconds, and the survivors' mean p99 of each 100 ms during it.

| Disk; load | Before | After | And a slow rise after the floor |
|---|---|---|---|
| 300 MiB/s; 40,000/s, 500 bytes | 14.6 s | 16.1 s, at the same p99 | |
| 420 MiB/s; the same | 11.3 s, 49 ms | 11.5 s, 51 ms | 12.6 s, 39 ms |
| 400 MiB/s; 35,000/s, 1,500 bytes | 9.3 s, 82 ms | 9.0 s, 71 ms | 9.6 s, 52 ms |

The sources now do yield: in the first row they waited 0.9 to 9.8 s, against at most 0.1 s. **The survivors gained little**, and
their worst second nothing. Even the floor nearly fills the slowest disk, and on the others the rate returns to its ceiling within
0.4 s. None of these runs reproduced the fall of sales to a third.

The slow rise in the last column would also follow a single stall. Applied only when an overload recurs, it gave 9.4 s and 60 ms
against 8.8 s and 70 ms, in twelve alternating runs each, and the same worst second. Five of twelve earlier runs of it, with no
baseline beside them, had a p99 of 400 to 600 ms. It is the commit "Raise a source's rate slowly once an overload recurs", and was removed.

## Resent payloads

Simulator seed 12586 made no progress: after 10 s without a majority, every command took 3 s, for ever. Origins resend a payload
each second, and the leader queued every copy behind the first, so the copies alone kept its queue 3 s long. The leader now drops a
payload that is already in its queue.

## Latency on separate machines

| Mean at 200,000/s, ms | A quiet leader | A leader whose host withheld 1.4 cores |
|---|---|---|
| Commit of the leader's own payload | 2.9 | 7 |
| Commit of a follower's payload | 5.5 | 12 to 15 |

The client's round trip, batching and execution come on top: p50 was 8.5 ms and p99 18 ms with the quiet leader. Half to two thirds
of the commands enter at a follower and so take three round trips, and a loaded connection's round trip is 2.5 to 4.5 ms, against a minimum
of about 1. A client that spreads a quarter or a sixteenth as readily sent 80% to the leader, and the median p99 of 100 ms fell from
14.9 ms to 13.8 and 13.5. That is not enough to risk the throughput that spreading gives, so it was not kept.
