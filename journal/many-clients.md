# Many clients

Seven replicas and 200 one-core generators with 1,600 clients fell to 1,500 commands/s, with 20 elections. Each client
sends 125 commands/s, so nearly every command is a packet of its own.

## What the network carries

A TCP echo in C, with no Cinnabar code, into one 8-core machine; 150-byte requests, open loop, one run of 2 to 3 s each.
The machines are connected by tunnels, and one thread on each carries all of its packets.

| Senders | Requests/s | p50, p99 in ms |
|---|---|---|
| 4 machines, 1,600 connections | 1,000 | 1.8, 2.9 |
| | 20,000 | 1.9, 6.4 |
| | 40,000 | 3.8, 40 |
| | 80,000 offered | about 50,000 answered; 1 s and growing |
| 28 machines, 8 connections each | 7,000 | 2.3, 6.2 |
| | 14,000 | 3.1, 11 |
| | 28,000 | 8.0, 25 |
| The same, sent in bursts every 4 or 8 ms (wait included) | 28,000 | 9.7, 20 and 7.7, 19 |
| The same with CUBIC instead of BBR | 28,000 | 11, 29 |
| 28 machines, 56 connections each | 28,000 | 14, 58 |
| 28 machines, 1 connection each, four requests in a packet | 28,000 | 2.7, 7.7 |

So one machine cannot take 200,000 packets a second, and a seventh of that already has a p99 above 20 ms for a single
round trip, where a command needs three. A connection that is used less often than every 40 ms also sends each TCP
acknowledgement in a packet of its own, which is the 56-connection row.

## The cause

Three things, of which the first was guessed from the code and turned out to be the least:

1. A client chose the replica with the lowest latency. That is the leader at any load, since a follower's latency includes a
   round trip to the leader, and so the leader's queue. With three replicas and 480 clients at 66,000/s, the leader received
   44,000 packets a second, and the followers 14,000 and 18,000. That size was slow (p99 68 ms) but did not collapse.
2. Nothing lowered the packet rate: the interval between frames was at most 2 ms. At full size the clients did spread,
   because a replica with an overdue attempt counts as slow, but one second after the start **every** replica received
   31,000 to 55,000 packets a second and queued more.
3. A frame without an answer went to one more replica after each timeout. Twelve seconds after the start, single replicas
   received up to 182 MB/s, of a load of 20 MB/s in all. Heartbeats waited in the same queues: three elections in 15 s.

## The fix

- Replicas announce whether they lead, and how many clients are active. A frame type of its own, which a client requests
  with a bit that older replicas ignore, keeps both older clients and older replicas working.
- From 64 active clients, each keeps to one follower. Rendezvous hashing needs no coordination. The second choice is still
  measured once a second, so a slow or unlucky follower sheds clients.
- The interval between a client's frames is its latency times a factor that grows with the replica's clients. Congestion
  raises the latency and so lowers the packet rate, with no constant that depends on the hardware. A signal from the
  client's own queueing delay was considered: it would also delay a lone client after every stall.
- Each unanswered attempt doubles the wait for the next.

Three replicas, 30 generators, 480 clients, 66,000/s, which gives each follower the load of the full case. One run of 10 s each:

| Client | Packets/s into the leader; into a follower | p50, p99 in ms |
|---|---|---|
| Before | 44,000; 16,000 | 28, 68 |
| Followers only; interval of up to 1 latency | 2,200; 24,000 | 21, 42 |
| Up to 2 latencies, and no common choice among a process's clients | 2,300; 19,000 | 22, 43 |
| Up to 3 latencies | 2,400; 14,000 | 21, 41 |

The optimum is flat: a longer interval gives back in waiting what it saves in queueing.

At full size, with the variants alternating every 2 s in one run (about 8 s each):

| Interval | p50, p99 in ms |
|---|---|
| Up to 2 latencies, each client on its own timer | 28.5, 56 |
| The same, rounded to a power of two on the machine's clock | 26.6, 57 |
| Up to 1 latency, rounded: **chosen** | 25.2, 49 |
| Up to half a latency, rounded | 27.8, 60 |
| Fixed at 8 ms; at 17 ms | 30.6, 139; 25.1, 48 |

With common times, the eight packets of a machine cross the tunnel together: it sent 0.7 packets of its own for each of
ours instead of 0.9. With one client on each machine (1,400 connections), p50 was 15 ms and p99 42. The tunnels also slow
down with the number of machines, even idle ones, so the first table flatters the full size.

Not built: one connection shared by the clients of a process. It would give the last row of the first table, but an
application gets that by using one client, and the benchmark's connections would be idle.

## Overload

A client queued up to 131,072 requests. With many clients that is more than ten seconds of its share, so each request would
be sent just before its timeout. It now limits itself to half a second of results, and fails the rest at once.

With that, 1,600 clients offering 2.1 million/s still got 222,000/s, a third of what they got at 700,000/s: each follower
received 110 to 160 MB/s, nearly all of it refused or duplicated. Four changes together raised that to 434,000/s, or 63%
(one run each; the second had a flatter skew, because the first shards' generators were saturated):

- A refused frame tries two followers, not every replica.
- Repeated refusals shrink a window to one frame. Its floor of 128 KiB was 200 MB for 1,600 clients.
- A client waits half a latency after a refusal (since replaced), and halves the window after silence.
- A follower waits a commit latency, not 10 ms, before it asks the leader for a payload that is late.

That was not enough. When all 200 generators preloaded 2 GB at once, commits stopped for 7 s and the leader stepped down.
The frames were now 128 KiB, each replica had its own backoff of at most 250 ms, and clients that send rarely do not count
as active, so they were not even spreading. The refused bytes alone filled the followers' links.

The client now has one window over all replicas, and pauses for up to 2 s when refusals repeat with nothing in flight. The
same preload then ran at 335,000 to 540,000/s with no stall and no election. 170 generators offering 1.8 million/s got
699,000/s, against 594,000/s in the step before, which was not saturation.

**It is not fair among so many.** Exponential backoff favours whoever succeeded last. Thirty generators got no room for
10 s while they loaded their departures, and exited; the others' shares ranged from 0.3 to 1.8 of their earlier rate. Slower
followers also fell behind and caught up repeatedly. Not built: a pong that is withheld until the replica has room, which
would make the waiting clients a queue; and admission by delay instead of 3 MiB.

## The full run

Through a crash and a rejoin 24 million commands behind: 198,800/s, p50 34 ms, p99 78 ms, no election, verified. The
generators' preloads were staggered, since that build lacked the common window. The first two shards had a p99 of 41 ms before
the crash and about 67 ms with five followers. With an interval of up to two latencies they had 56 and 51 ms, in a run that
had lost at least 13 generators in its preload; so that may be the better limit near saturation.

## The generator

A one-core generator had no idle time: C2 took a fifth of the core for the whole run, and the load thread woke every
100 µs. It now sleeps until the next request is due, and these runs use `-XX:TieredStopAtLevel=1`. The first shards own
the hottest departures, so the first two run on 8-core machines.
