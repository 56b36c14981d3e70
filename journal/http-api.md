# The HTTP API and monitoring

All timings are from 32 shared cores at a load average of 30 to 100, so only large differences mean anything.

## Request path

A replica's costs are per batch, but HTTP brings one request at a time. Each event loop merges what it reads in one
iteration into a batch of commands and a batch of reads, with no timer. The alternative was a `CinnabarClient` inside the
replica, which needs no new code but adds a socket hop and its own retries, and these hide whether an attempt was applied.
It was not built.

A connection has one request in progress. Turning off `autoRead` is not enough for that: Netty's decoder turns a whole
read into request objects, and asks for another read if a read produced none. `PausableRequestDecoder` stops both.

## Idempotency keys

The request id is SHA-256 of the token and the key, and the default booking id is the same value. A random default would
have made every retry a different payload, and so a 422. The log already orders a concurrent retry after the first
attempt, so the draft's 409 needs no replicated "in progress" state; a local set provides it on one replica.

Results are stored per departure, so a key that is reused on other departures is not detected. A global key table would
make every command declare a second segment. The manual states the limit instead.

## Memory

Bodies over 4 KiB reserve their declared length from 32 MiB before they are read. The budget is small because parsed JSON
can be over ten times its text. For the same reason a coach has no `seat_count` shorthand, which the first draft had: 50
bytes would have become 256 strings. With 3,000 connections each sending 251 kB at once, 133 were parsed and 2,867 got
503, the reserved bytes peaked at 33.4 MB, and the resident size grew by 170 MB.

## Small against large inputs

| Operation, large input | Before | After | Cause |
|---|---|---|---|
| Search of 64 ranges by station name | 17.3 ms | 3.7 ms | Every look-up normalized all 128 stop names. They are now folded once. |
| Hold of 32 lines | 13.8 ms | 6.1 ms | The same. |
| Exchange of 32 lines | 18.3 ms | 7.6 ms | The same. |
| Booking by id on 8 departures | 12.8 ms | 3.6 ms | Following a stale reference also reloaded all 8 definitions. |

Before and after are one run each (medians of 15), in which the unchanged operations mostly differed by up to a quarter. Bulk
load and blocking 8,192 seats are now the slowest, at 40 and 28 ns per byte, and were left alone.

## Throughput

The first warm runs, with one `wrk` thread and 256 connections per replica, gave 129,000 to 173,000 requests/s. The guess
was JSON. A profile did not support it: Jackson was a third of the event loops' Java samples, those were under half of
their CPU time, and the loops were only 20 to 35% busy. Identical runs ranged from 62,000 to 187,000 with the competing
load. Four threads and 1,024 connections gave 173,000 to 227,000. No server code was tuned for it, and the rate on an
idle machine is unknown.

## Reads that delayed sales

5,000 connections each requested a departure of 128 stops and 8,192 seats, and read nothing. Memory stayed bounded, but
a sale waited behind the JSON of the reads on its event loop. The table has the slowest of three sales during such a
burst, from one run each on a busy machine.

| Design | Departures | Availability | Manifests |
|---|---|---|---|
| One set of event loops | over 8 s | 7.6 s | 5.2 s |
| Reads on their own threads, with their own definition cache | 0.1 s | 0.1 s | 2.0 s; 0.3 s in a second run |
| Also at most 256 started reads per thread | under 0.1 s | 0.1 s | under 0.1 s |

Separate threads were not enough: with every manifest started at once, the collector's threads were nearly as busy as the
read threads, and the workers repeated the reads whose results had been skipped. Admission by cost was not built, because
a read's cost is known only from its result. Small reads still wait behind large ones: after a burst of searches of 64
large departures each, a later read got 503, and one after the next burst no answer in 15 s.

Small availability reads, on 256 connections to one replica, in three alternating runs of 5 s: 97,000, 102,000 and
132,000 per second before, and 184,000, 180,000 and 186,000 after, with twice the threads. The replica's processor time
per read was 42, 41 and 31 µs before, and 39 µs in each run after.

## Reports and definitions that delayed sales

5,000 simultaneous `GET /metrics` blocked sales for 12 to 14 s: each was rendered on a connection's event loop. Every status
request was also a task of the core thread, where 500,000 binary ones made a sale fail after 23 s. `SharedCall` now runs
one call at a time on a report thread, and callers that arrive during it share the next. A cache with a lifetime was
rejected, because a status must reflect an action that was answered before it. In the same bursts, on an overloaded
machine, a sale took at most 0.3 s and 0.13 s.

With a 256 MB heap, 5,000 connections that mixed reads with holds on eight maximum-size departures ran out of memory in
4 of 9 bursts. Receipts were the first suspect, but the 92 MiB of large arrays in a dump were elsewhere:

| Retained by | MiB | Change |
|---|---|---|
| Results queued for event loops, and in workers | 35 and 25 | Each hold read its definitions at once, up to 40,000 in all. `DefinitionReadQueue` starts 32 per thread, and a small heap has fewer threads. |
| Thread-local buffers | 31 | The log's scrub visited every background thread, and left a buffer in each. It now has one. |

Receipts are nevertheless reserved before their command is submitted. The queue alone ended the crashes, but sales still
timed out after 8 s: Netty polls its sockets only between runs of tasks, and each task decoded 32 definitions. Definitions
for commands are therefore decoded on their own threads. Large definitions also evicted the small one of a plain sale,
and then used up the memory to read it again, so eviction is weighted by size and small entries have a higher limit.

## Dashboard and metrics

The browser could have asked every replica, but that needs CORS and a route from the browser to each. It would also miss
the start of a recovery, because the HTTP port opens late on purpose. Reports travel over the peer connections instead,
from a class that loads no library, so the map showed a real transfer from its first segment.

Reports hold cumulative bucket counts, and the page subtracts them. That keeps windows out of the server, and gives a true
p99 of the cluster, which percentiles of each replica cannot. The Prometheus client's histogram takes one update per
request; `LatencyHistogram` takes one per batch, and the library only formats it.
