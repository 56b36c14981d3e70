# Search from A to B

## Problem

A shop had to ask every train of the day: 150 requests and 1.2 to 3.2 s for one search of 9,000 trains. The state has no index
across departures, and a command on one departure may touch nothing else.

## Options

| Option | Why not |
|---|---|
| Scan all departures for each search | Linear in the timetable, which has a year of dates. |
| An index in each partition | Each search would visit all 256 partitions, between the sales. |
| One index or counter under a global key | Every load would have to declare that key. Released clients and stored logs do not. |
| An index in the front end that follows the change feed | It would decode 200,000 events a second to find a few definitions. |
| **An index in the front end, and a revision in each partition** | Chosen. |

None of the first four was built.

## Design

A partition's header has a hash chain over its changes of definitions. It is state, so transfers, restores and a switch to another
replica need no hook. A counter would repeat its values after a restore, and a sum of hashes after a change and its reversal.

A search waits for a read of all revisions that starts after it arrived. Concurrent searches share that read, and each reads the
availability of its candidates in the meantime. A changed partition is listed by key and hash, and only unknown definitions are read.
They are read by key alone: with the listed hash, a departure that was replaced between the two reads was missing from the result.

The index orders by scheduled time. With delays in it, every delay would rebuild a part; the delay comes with the availability instead.
Departures share their stops and their relative times, so a further date of a train takes about 50 bytes.

Time zones are a table beside the import's records. In `Stop` they would change the hash of every definition, which an import reads as
an operator's change.

## Measurements

Three replicas and the generator on 16 shared cores, without sales or TLS; 9,000 trains of 18 stops on 300 lines; skewed searches of six hours, with
five trips each; 64 connections to one replica; one run each.

| Departures | Searches/s | p99 | First search |
|---|---|---|---|
| 9,000, HTTP | 23,400 | 7.1 ms | |
| 9,000, Java client | 31,300 | 3.4 ms | 0.7 s |
| 288,000, HTTP | 22,400 | 8.8 ms | 3.8 s |

## Beside the sales

`bench search` is harder than the runs above: 72,000 departures on about 8,000 distinct routes, 14 trips in an answer, and 200,000 commands/s on five replicas.

| Change | Its own gain |
|---|---|
| Each station has sorted arrays of its pickups and drop-offs, which a search merges; each route has an array of start times. Before, it intersected two hash sets and visited every call of about 45 routes. | At 4,000 searches/s, finding the candidates fell from 349 to 122 profile samples, and the read threads from 220 to 168 µs for each search. One run each, on a busy machine. |
| Up to eight checks of the revisions overlap, at least 1 ms apart. Before, a search waited for the rest of the running check and then for its own. Updates still run one at a time. | At 3,000 searches/s and 5,000 commands/s on 500 trains, alternately on a busy machine: the median fell from 2.0, 1.3 and 1.1 ms to 1.0, 0.9 and 0.9 ms, and the p99 from 14.7, 6.3 and 6.2 ms to 5.4, 4.3 and 2.3 ms. The sales were faster too, so part of it is noise. |

With only the first change, three runs on 32 cores gave 17,600, 19,900 and 13,000 searches/s, with a p99 of 2.6, 0.7 and 8.0 s. The sales' own p99 was 14, 106 and 303 ms, and the host
withheld processor time. With 1,000 commands/s it gave 20,000/s, with a median of 13 ms and a p99 of 63 ms. The generator was part of the limit: its 256 connections carry
20,000/s only up to a latency of 13 ms, and it polled them every 2 ms. It now has 1,024, and polls at intervals only for commands.

A search is a linearizable read that waits behind the commands before it, so its p99 is unlikely to be below that of the sales. Of the read threads' remaining time, 31% is JSON, 24% finding
candidates, 8% parsing two times and 8% checking that the 256 keys of the revisions are distinct. None of these was tried.

## The command line

The command line has no index to keep. With 288,000 departures, building the whole one took 6.8 s (`stations`), so `trips` lists only the departures that run in its
interval, and takes 2.0 s.
