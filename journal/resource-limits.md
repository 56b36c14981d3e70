# Limits on memory, descriptors and the heap

**Problem.** Nothing capped the state. Every replica executes the same log, so all would be killed at the same position,
and again at each restart.

## Where to refuse

| Option | Verdict |
|---|---|
| A rejection in the state machine, like `STORAGE_FULL` | Not built. The total size is not a function of a command's declared parts, so it needs a flag in the log, and the state's format would carry it. It would answer retries from their stored results. |
| Refuse whole batches, like `DISK_FULL` | Not built. A frame mixes sales with cancellations, and the client would retry elsewhere until its timeout. |
| Refuse single commands where they are validated | Chosen. The `INVALID` frame already fails one request at once and resends the rest. A retry of an applied command is refused too. |

Three things were added after the first draft:

- **The fullest reachable replica decides**, as with etcd's space alarm. Otherwise a large machine admits what kills the
  small ones. The cost is that one replica with a low limit stops sales, so the log names it.
- **A second level.** A cancellation stores a result for up to 15 minutes, even on a departure that does not exist. At 3%
  above the point where the replica became full, only admin commands pass.
- **Segments count too**, one for each 2 KiB of heap. That figure is an estimate from their fields, not a measurement.

The measure is native memory plus one copy of the heads, not the resident size, which never falls after a retirement.

## Measured

One replica in a control group of 10 GiB, on an 8-core virtual machine, filled with bookings of 1,000 bytes:

| | State | Utilization of the 7.25 GB limit | Peak resident |
|---|---|---|---|
| First refusal, after 5.8 million bookings | 6.29 GB | 1.0003 | 8.24 GB |
| After a checkpoint | 6.29 GB | 0.999 | 8.31 GB |
| After a kill and a restart | 6.20 GB | 0.917 | 7.71 GB |

A loaded state has less spare capacity than a grown one, so the restart needed less. The benchmark's workload with
500 bytes of details counted 5.34 GB for a state of 4.35 GB. At that ratio, 20 GB use 88% of the default on 32 GiB.

## The other limits, on running replicas

| Limit | Result |
|---|---|
| `STORAGE_FULL`, `RESULT_STORE_FULL`, the connection limit | As documented, the first two also after a restart from a checkpoint (`CapacityLimitTests`). |
| 48 MiB of booking records | As documented; purchases, extensions, cancellations and a new definition still work (`SellTests`). |
| `ulimit -n 512`, and 700 idle connections | **The replica exited** at its next metadata write, and that needed no token. Listeners now leave descriptors for files. |
| Twelve departures with 192 MiB of results each: a transfer | **The receiver ran out of heap**, because it allocated every large head when it was announced. It now assembles a bounded number of bytes at a time, and the same transfer completes. |
| The same: a checkpoint and a restart | Both worked. Eight heads at the limit of 384 MiB cannot fit, so heads above 32 MiB are now read one at a time. |

The tests also showed that a replica skips a checkpoint marker while its previous checkpoint runs, which made
`cinnabar checkpoint` and `backup` wait for up to a minute. They now ask again.

## Reads that exhaust the heap

Admission counts the bytes of requests, but a read of 40 bytes can return a megabyte. With a heap of 256 MiB, 2,500
connections that each asked for a manifest page killed a replica, and so did 1,000 definitions with distinct labels
(`LargeReadsIT`). Each stage that can outrun the next now has a bound in bytes: the engine's undelivered results, the
queue of each network thread, unsent responses, cached definitions, and the definitions that requests in progress hold.

| Option for results | Verdict |
|---|---|
| Reserve each read's largest result before dispatch | Not built. Any booking can have 128 KiB of details, so a budget that fits the heap would allow only a few frames of ordinary reads in flight. |
| Refuse with `OVERLOADED` | Not built. The client would suspend the replica and shrink its window, for its sales too. |
| Report the reads as skipped | Chosen. Every released client already sends a skipped read again, and one that reads nothing never does. |

The first draft counted only results over 512 bytes, which lost the limit on a batch of many small ones. Unsent responses
were checked every 100 ms, and are now also checked by volume, as received bytes already were.

## Decoded objects

`LargeReadsIT` still killed a replica on a loaded machine. On four cores beside four busy loops it failed at once, and the
last class histogram had 3.5 million strings, and 489 decoded departures for 72 cache entries. Every bound counted wire
bytes or cache entries. But a definition of 8,192 seats is under 1 KB on the wire and 430 KB decoded, and a batch of 256
reads kept each completed future, with its value, until the last one was done. On an idle machine batches are small.

| Where decoded objects accumulated | Bound |
|---|---|
| The completed calls of a batch | A call leaves its batch before it completes. |
| Cache hits of waiting requests, which were evicted meanwhile | Entries and compositions count their holders. Only misses were counted before. |
| The list of departures: up to 1,024 retired definitions in a page, and 1,000 more in the request | A scan ends at 128 KiB, rows keep the definition encoded, and a page for HTTP drops it. |
| Parsed bodies, at up to 13 times their JSON; the rows and ranges of waiting requests | `WorkingMemory`. |

A compact list of seat labels was not built: it gains a factor, not a bound.
