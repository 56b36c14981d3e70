# The change feed

The log holds commands, and execution chooses the seats, so a ledger needs outcomes. Workers emit events, the engine orders
them by log position, and each replica writes its own files. They are outside the state, so a rejoin does not wait for them.

## Names in events

A reader needs train numbers, stop codes and seat labels as they were, also after the departure is retired.

| Option | Verdict |
|---|---|
| Resolve names at emission | Estimated at 10% of a command's time, and several times the bytes. |
| Keep ended definitions in the state for the retention | The state would grow with a setting, which differs between replicas. |
| Write all definitions at the start of each file | Copies the timetable again for each file. |
| **Indexes and a definition's hash; the reader adds names** | Chosen. A definition is either in the state, or in the feed after its last use. Retention deletes the oldest first, so it outlives every event that refers to it. |

The cost is that a reader of an old event may have to read ahead for its definition.

## The seller

The token's name must be in the log, since followers execute too. A trailer of the payload has one name for each run of
commands from one caller, so a batch from one connection pays for it once. Format version 6 has no trailer.

A booking's seller and time of sale are packed into the share's existing 32 bytes, with an index into a table of names. A
second array or the extended layout would have added bytes to every rejoin.

Salvage and backup replayed commands without their callers at first, and so produced another digest. `RandomSalvageTests`
found that. All replay now goes through `executeBatch`.

## Cursors

A cursor is a log index, an ordinal and the entry's log time. The design had a history id in place of the time, but a
forced vote changes the history without a restore, and all replicas would have to agree on the id. The time differs in
either case, and is already in the log.

## Durability

- A snapshot waits until the events before it are synced, whether it is stored or sent. So the events of any state that a
  replica can start from are on some disk, and replay emits the rest again.
- A replica that skipped entries fetches backward from the end of its gap. What it holds is then one range, whose
  definitions are all present, and it stops where the peers' retention does.
- Meanwhile it asks peers for its clients. A redirect would not work behind a load balancer.
- On a full disk the feed drops its oldest files, and [never its newest events](bugs/full-disk-events.md). Holding back sales for a consumer was rejected.

## What went wrong

| Failure | Fix |
|---|---|
| Responses of a few bytes timed out behind a slow state transfer (`SlowTransferScenarioTests`). | Those up to 4 KiB use the control lane. |
| With pages of 256 KiB and reads of 125 ms on an overloaded machine, a consumer reached 41,000 to 139,000 events/s of 195,000. | Pages of up to 2 MiB. |
| The fetch of events was counted in the rejoin time, although the replica served and voted. | The benchmark reports it separately, and `status --wait` still waits for it. |

The first design let a transfer replace a replica's log while only its source had the events: see
[the bug](bugs/events-on-one-disk.md), which has the rule and the rejected options.

**A diverged replica can still emit wrong events.** Digests are compared seconds apart, so holding events back until the next
one breaks the lag of 100 ms. Comparing a hash of each page with a peer might fit that lag, but adds a round trip and a
second replica's write and read to each page, and stops the feed while a bare majority's other member catches up. It would
protect only against faulty memory, which is outside the fault model and gives wrong replies in the same window. Not built.

A read never waits in a replica, for the reason in [lists at one log position](snapshot-scans.md): the client polls.

## Measurements

Three replicas on 12 cores of an overloaded shared machine, so the times are rough. The cost in peak throughput is not measured.

| | Without the feed | With it |
|---|---|---|
| Cores of the cluster at 100,000 commands/s with TLS, three runs | 2.04, 1.67, 1.98 | 1.97, 1.87, 2.31 |
| Bookings that the benchmark preloads for 100 MB of state | 536,000 | 527,000 |
| Bytes received in one rejoin by transfer | 151.1 MB | 152.8 MB, and the events were complete 1.9 s later |

At 195,000 commands/s each replica wrote 43 bytes of events for a command. A cold Java consumer of indexed events fell 2.4 s behind,
caught up at 285,000 events/s, and then lagged by a median of 198 ms, while a command took a median of 78 ms.

At 20,000 commands/s on that machine, in one run, the events took 50.5 bytes for a command. A consumer of indexed events got them
a median of 9 ms after their log time, and 99% within 34 ms.
