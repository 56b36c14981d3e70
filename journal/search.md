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

The command line has no index to keep. With 288,000 departures, building the whole one took 6.8 s (`stations`), so `trips` lists only the departures that run in its
interval, and takes 2.0 s.
