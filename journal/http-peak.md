# The standard workload over HTTPS

The target is 200,000 keyed commands/s with p99 under 50 ms. It had never been run: a `wrk` script sent nine reads for each hold, in a closed
loop and without verification. `bench --interface http` replaces it.

**The target is missed.** At first 60,000/s was the highest rate that met the limit. These are single runs of 20 s on one idle 32-core machine, with five
replicas, the standard state and `--threads 8`. All verified.

| Offered | Achieved | p50, p99, ms | Cores of the cluster, the generator | Resident |
|---|---|---|---|---|
| 60,000 | 59,908 | 9, 31 | 17.9, 5.2 | 3.4 GB |
| 80,000 | 79,769 | 21, 104 | 19.1, 5.3 | 3.7 GB |
| 120,000 | 44,521, not valid | 10,879, 11,665 | 16.7, 8.1 | 3.7 GB |

A rejoin at 60,000/s, 1.5 million commands behind, voted after 2.4 s, served after 6.8 s and ended after 11.2 s. Its worst second had 84%.

The cluster takes 300 µs for each command at 60,000/s, but only 60 µs for each further one up to 80,000/s. So most of the cost seems fixed.
The suspect was tiny batches: each of 30 connection threads submitted one in every iteration.

## Polling at intervals

Pacing only the batches would leave a wake-up for each request and each result, so the whole loop is paced (`ModeratedEventLoop`): from 8 commands in
progress it polls every 40 µs for each, and at least every 2 ms. The generator's loops do the same. A connection also remembers its last token, and a
body is parsed again for nulls only if it has that word. Those two were 3% and 1% of a connection thread's samples; the three were timed only together.

`bench throughput --interface http --state 300MB --trains 9000 --threads 10 --rate 70k --warm-up 30s --rates 70k,100k,130k,160k --duration 5s`, alternated
on 32 cores, without an AOT cache. All verified, at 2.7 GB resident. In the runs marked *, the virtual cores waited over 300 s for their host, against 11 to 36 s.

| Figure | Before | After |
|---|---|---|
| p99 at 70,000/s, ms | 2,294*, 101, 57 | 36, 30, 303* |
| Cores of the cluster there | 16.6*, 18.1, 18.3 | 18.0, 18.8, 16.2* |
| Cores of the generator there | 5.3*, 5.3, 5.7 | 4.7, 4.8, 4.9* |
| Achieved of 100,000/s | 68,739*, 84,524, 87,454 | 89,281, 93,917, 72,645* |

**Wrong guess:** that tiny batches were most of the fixed cost. The cluster's cores did not fall, and it saturates near 90,000/s at 205 µs a command.
The pause can add 2 ms each way to a read on a loop that has many commands, which was not measured.

## Roofline

200,000/s on 32 cores leave 160 µs for a command, generator included; it takes about 270. These are one profile's figures before the change, at 34,000/s
with 900 trains on a busy machine, in µs for each command:

| Part | Replicas | Generator |
|---|---|---|
| `send`, `recv`, `epoll` | 24 | 18 |
| TLS | 10 | 7 |
| JSON | 16 | 6, and its encoding among the 14 below |
| HTTP codec, keys, tokens, names, futures | 48 | 11 |
| Workers of five replicas; the workload | 31 | 14 |
| Core, log and payload threads | 29 | |

So system calls and TLS alone take 59 µs, which only HTTP/2 shares among requests, and the rest must halve too.

With 9,000 trains at 85,000/s on an idle machine (p99 63 ms), a command took 227 µs in the cluster and 60 in the generator, which allows about 95,000/s on 27 usable cores. The connection threads
took 116 µs, the workers 45 and the core threads 26. Threads waited for a processor about as long as they ran. Each replica of that one run had another variant:

| Variant | None: leader, follower | The JVM's default inlining | 3 threads instead of 6 | Polls every 200 µs for each command, up to 5 ms |
|---|---|---|---|---|
| Connection threads, µs for a response | 118, 125 | 111 | 108 | 118 |

None was adopted: the gains of 6 to 14% are near the difference between the two unchanged replicas, and less inlining shortens rejoins. On a busy machine at 4,000 responses/s, default inlining and the parallel
collector gained nothing (115 and 112 against 114), and a single thread took 81. **Wrong guess:** the definitions, whose threads use 0.13 cores. Collections pause for 5 to 8 ms every 0.4 s.

## What failed first

The first runs started at the full rate, and all collapsed: 28,000 to 49,000 state changes/s of the 100,000 to 200,000 offered, at a p99 of 26 s.
The preload does not use HTTP, so that path was uncompiled and without definitions. In the backlog every hold expired before its
purchase, and the generator's ZGC took 1.4 cores. The rate now rises during the warm-up, the generator uses G1, and a request goes to the
replica with the most idle connections. A proxy in front of a cold cluster needs such a slow start too.

## Changes

The shares are from one profile each. No change was timed alone.

| Change | Reason, or gain |
|---|---|
| Cached definitions share the texts of their stops | The cache held about 20,000 of the 72,000 departures. Definition threads and the collector fell from 11 to 15% of a replica's samples to 3%. |
| A receipt decodes one seat label, not its coach | That was 15% of the workers' samples, on every replica. |
| Half of the cores serve connections, at most 6 | It was a quarter, at most 4. A replica's share of the peak needs over 3 cores, and an 8-core machine had two threads. |
| One authorization if the body arrives with its header | The second was 2% of the connection threads. |

## Where the time goes

The profile of a connection thread is flat:

| Part | Share |
|---|---|
| `send`, `recv`, `epoll` and wake-ups | 22% |
| TLS, through JNI | 17% |
| JSON in and out | 17% |
| The HTTP codec | 5% |
| Keys, tokens, routing, names, futures and encoding | 39% |

With one request at a time on a connection, each command costs four system calls and two TLS records, each encrypted and decrypted on the one machine, and no batching
reduces that. Only HTTP/2 would share them among requests. It was not built: every limit of `HttpConnection` would need a form for streams.

The probe before a purchase with details adds 28% to the log's commands and a second round trip. Omitting it for short-lived keys was
rejected, since a retry would then write erased details to the log again.
