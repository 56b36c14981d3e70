# The request path under load

The first full-size `throughput` run found 193,000 commands/s, with the cluster using 13 cores at that rate.

Machines: "one machine" is a quiet 32-vCPU virtual machine. "Separate machines" are five 8-vCPU replicas and three
generators, with TLS and a round trip of 2 to 3 ms through tunnels; their processors differed by up to 40%, and some lost
half a core to other tenants. Experiments used 100 to 400 MB of state and steps of 6 to 14 s, **one run each** unless
stated. The large differences below are real; those under about 20% are not established.

## Where the time went

A follower at 200,000/s on separate machines, before any change (CPU, and thread wake-ups a second):

| Threads | CPU | Wake-ups |
|---|---|---|
| workers | 116 to 141% | 8,500 |
| core | 25% | 4,700 |
| client I/O | 26% | 4,200 |
| peer I/O (leader: 39%) | 15% | 2,400 |
| log | 14% | 2,800 |

Outside the workers, the cost followed the wake-ups and not the commands: it was the same at 600,000/s. A wake-up with
its system calls costs about 50 µs of CPU on these machines, and a command about 0.3 µs on any of those threads. So the
path is cheap per command, and the ceiling is execution, at 3.3 to 4.5 µs on each of five replicas.

## Batching

- **Client:** a frame left whenever the I/O thread was free, 10,000 times a second for each client. Now, while requests
  overlap, a timer drains the queue every eighth of the latency. At 200,000/s the generator fell from 1.7 to 0.9 cores
  (with 2 threads instead of 3), and a replica's client I/O from 26% to 10%.
- **Replica:** two payloads in flight for each origin gave 3,000 entries and 2,100 syncs a second on each replica of one
  machine. A rule of "at once if nothing is outstanding, otherwise after an interval" replaced it, for proposals, the
  leader's appends and read rounds. It needs no timer, and unlike a depth of 1 it still pipelines a long round trip.

| One machine; intervals of origin, leader | 200,000/s: p50, cluster cores | 600,000/s: p50, p99 |
|---|---|---|
| None, and no client timer | 2.7 ms, 14.5 | 15.6, 79 ms |
| 1 ms, 1 ms | 4.0 ms, 11.5 | 7.2, 221 ms (one stall) |
| 0.3 ms, 2 ms | 3.4 ms, 11.0 | 6.3, 15 ms |

The first two rows also had the compiler flags of the section below. A fixed interval buys throughput with latency, so
the interval is now a quarter of the commit latency, up to 2 ms. At 50,000/s on one 8-core machine that costs 0.16 ms of
p50 against no batching (3.07 and 2.91 ms).

## The leader's link

It binds on separate machines. Plain TCP from one machine to four reached 536 MB/s, and the slowest stream 68 MB/s. The
leader sends 420 bytes for each command, and stopped at 255 MB/s: 600,000/s had p99 44 ms, and 900,000/s collapsed.

Options: a relay tree adds a hop and makes followers depend on each other. Instead the origin sends a payload of 12 KiB or
more to every replica, and the leader's append carries 16 bytes. The substitution is below Raft, which sees only a network
that may delay or lose a message. A follower that lacks a payload after 10 ms asks the leader for it; that happened to under
1% of the payloads below saturation. The leader then sent 94 MB/s at 700,000/s and 174 MB/s at about 1.1 million/s. Small
payloads stay on the old path, where four messages would cost more than they save. The relay tree was not built.

## First touch of memory

Most stalls above 100 ms were page faults: a virtual machine touches new memory at about 250 MB/s on one thread.

- **Java heap.** Young collections took 2 to 7 ms, but 130 to 780 ms when they copied into new pages.
  `-XX:+AlwaysPreTouch` delays a restart, and made growth worse, because the whole increment is then touched in the pause.
  A background `madvise(MADV_POPULATE_WRITE)` of a 768 MiB heap that does not grow voluntarily lowered the longest pause
  from 377 to 93 ms.
- **Wrong guess:** `MaxTenuringThreshold=1`, to stop copying cached entries. A lagging replica then promoted its 64 MiB
  cache in every collection, grew its heap, paused for 300 ms and lagged more. With a threshold of 3 and larger survivor
  spaces the same replica's longest pause was 54 ms instead of 350.
- **Snapshot copies.** At 800,000/s the first two checkpoints stalled commands for 780 to 880 ms, and the third, which
  reused their memory, for 130. Keeping half of the heads' size prefaulted brought the second to 250 ms. The first stayed
  at 790 ms: it comes 2 s after the rate quadruples, and also deoptimizes the workers' code.

## Deoptimization: tried, and kept off

The first checkpoint, read and expiry each take a branch that C2 has pruned, and all workers fall back to profiled code:
JFR shows `unstable_if` in `RequestContext.announceWrite` at the start of a 350 ms stall. With
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, the first checkpoint still stalled (146 and 428 ms, against 83
without), and two workers executed 401,000 and 429,000 commands/s against 438,000 and 443,000.

## Choosing a replica

The client took the replica with the fewest requests in flight, so a slow replica kept a share of the traffic and decided
p99. It now takes the lowest recent latency, raised by the requests in flight and by the age of the oldest one, and measures
an unused replica again each second. Under light load that is the leader, which saves a round trip. On separate machines,
together with the prefaulted heap, p50 at 200,000/s went from 8.8 to 6.7 ms, and p99 at 1 million/s from 650 to 60 ms in a
step without a checkpoint. On one machine the choice alone gains little: p50 3.07 against 3.15 ms.

## Overload

At first, 1.2 million/s offered gave 370,000/s. Refused frames were sent again at once (a generator sent 300 MB/s for
14 MB/s of results), and 40 MiB of admitted commands outlasted the clients' attempt timeout, so many ran twice.

- A replica admits 3 MiB, and from one connection only as much as is free.
- After a refusal the client limits its bytes in flight to what was admitted. A floor of 16 KiB with 6% growth for each round
  trip left one of three generators at 40% of its share; it is now 128 KiB and 25%.
- A replica that is 500 ms behind refuses, but still answers what it has admitted, since a retry would run twice.

With all three, 3 million/s offered gave 1.12 million/s. The generators' shares of that were 50, 31 and 19%.

A wrapper for the metrics had hidden each connection's outstanding bytes from the admission, so the equal shares above were
never in effect. With that fixed, and the client's limits of [many clients](many-clients.md#overload), four generators
offering 3 million/s got 1.04 million/s; the excess was refused within 93 ms at p99, and a light client got all it sent.

Not built: flow control from execution back to the leader. Under lasting overload the fastest replica sets the pace and a
slower one falls behind, until it catches up by a transfer.

## Idle

An idle replica used 15 to 18% of a core: each 4 ms tick woke the timer, the core thread and a background thread that looked
for log files to delete. The tick is now 25 ms while idle, and the files are examined only after a change: 6 to 7%,
measured on another machine. The rest is heartbeats, the pings of 20 connections and the rollback counter.

## The search

Two stalls at the first rate capped the whole search, which is how 193,000/s came about. The doubling now ends only when
results fall short of the offered rate.

## Latency on separate machines

These experiments switched variants every 2 s within one run, in shuffled order after the first, because the machines'
speed drifts by more than any of the effects. 200,000 commands/s; about 10 s for each variant.

A command through the leader took 5.0 ms at the client: 1.7 for the round trip to it, 0.5 in queues, 2.35 for the commit
(a round trip and a sync of 0.25) and 0.45 for the execution. A follower adds 2.1 ms. No hop can be removed: the client
does not broadcast, and a read uses no lease. The leader's tunnel, with 9,000 to 16,000 packets a second in each direction,
is what stretches each round trip, so the experiments tried to send fewer packets or to wake threads sooner.

| Change | p50 with it and without, ms, in each run | Kept |
|---|---|---|
| A commit notice only to followers that wait for it | 6.46, 6.82; 9.79, 10.18 | Yes |
| Read rounds only with entries or after the previous round, beside 400,000 reads/s; p50 of reads | 10.4, 10.0; 21.9, 20.6 | No; commit b92ddd2 has it |
| One append response instead of two when a round carries entries | 12.2, 11.9; 23.2, 24.8 | No |
| No pacing in the replica | 6.50, 6.46; 9.0, 9.3; 10.2, 10.4 | No: within the noise, and many clients need it |
| Twice as many frames from the client | 10.8, 10.4 | No |
| Half as many batches in the replica | 10.4, 9.3 | No |
| Choosing a replica by latency alone | 9.6, 9.3; 10.4, 9.8 | No |
| CUBIC instead of BBR | 6.56, 6.46 | No |
| Workers at nice 10; `SCHED_IDLE`; pinned | 9.6; 9.2; 9.15, against 9.3 | No |
| A short time slice for the core and I/O threads | 9.7, 9.3 | No |
| An eighth as many active workers | 10.4, 9.3 | No |

The wrong guess was that message counts decide: halving the commit notices gained 5%, and the rest nothing. The same build
had a p50 of 9 ms beside the reads in one run and 24 ms minutes later, when the host withheld up to 2.3 of a replica's cores.

## Checkpoints near saturation

On separate machines no step from 700,000 to 1.1 million/s met the limit in three runs: p99 was 33 to 46 ms at 700,000/s
between checkpoints, and 146 to 245 ms over a step. Sampling one replica showed its resident size growing by 300 MB in the
0.6 s after a marker, with the prefaulting thread saturated and the workers taking about 60 huge-page faults. With a reserve
that grows with the rate, one run had a p99 of 189, 191 and 281 ms at 700,000, 850,000 and 1 million/s, against 146 to 245,
342 to 371 and 485 to 840. So it helps near saturation, and does not remove the stall.

## A round trip of 50 ms

200,000/s for 47 s had no election. The p50 of 135 ms is a follower's path; the leader's would take about 77. Presumably the
many requests in flight make the client spread although the leader is not busy. That was not changed.

## Allocation


Nothing allocates an object for a command, but each payload is copied on the heap. The leader allocated about 800 bytes for
each command, half of it to encode the payload once for each follower. Messages are now sent as parts that share the
payload: 395 bytes on the leader, and 280 to 360 on a follower (the frame, the entry, and the scheduler's records). That is a
young collection of 3 to 5 ms every 3 s. Removing the rest needs pooled, reference-counted payloads through Raft, the log
and the engine, for 0.15% of the time; it was not built.

## Many connections


The collapse with 200 client machines has [an entry of its own](many-clients.md).

## Each operation

`bench operations` on one machine with three replicas found every operation within twice the smallest of its kind (1.0 ms
for a read, 1.75 for a command), except reading by id a booking on several departures, which takes two reads, and the
manifest of 8,192 bookings: 21.5 ms, for nine pages that each cost a round trip and a scan. A page may now hold them all:
6.0 ms, in a run whose smallest read took 0.7. The caller chooses, since such a page holds the departure for longer.
Fetching pages concurrently with guessed cursors would keep the nine scans, and was not built.

## What remains

- Prefaulting trades memory for latency: 256 MiB more heap, and half of the heads' size. The resident size misses its
  target by 0.9 GB.
- A commit takes 1.2 to 1.4 ms on one machine, of which the sync is 0.35. The rest, and another 1 to 1.5 ms between the
  generator and the core thread, is about 20 thread hand-offs. Polling threads would remove most of that, at the price of
  four busy cores for each replica; that was not tried.
- Under lasting overload a slower follower falls behind the leader's tail, and then receives each large payload twice: from
  its origin, and in the log that it pulls. One received 233 MB/s instead of 125, and started 72 catch-ups in a run.
- Checkpoints decide p99 near saturation. Stored results grow with the rate, and a busy departure's are copied at once.
