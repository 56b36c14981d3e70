# Disruptions

**Problem.** A control room could not cancel a train without deleting its bookings, an open hold could be purchased on a
closed train, and a coach could not be swapped once it had a booking. Moving passengers needed open sales.

| Question | Options | Choice |
|---|---|---|
| Where a cancellation lives | A fifth status; the definition; a field of the state | A field. A status is overwritten by close, open, withdraw and import, and would have to remember the one before. In the definition it would change the hash, and each import would undo it. In the state, an import's condition covers it. Two spare bits of the root mirror it, so a departure without one has the same bytes as before. |
| Swapping a coach | Load both coaches, exchange each booking, drop the old one; plan in the state machine; plan in the client and verify in one command | The last. The first fails when the label stays and the layout changes. The second freezes the heuristic into the log format, and needs a second query for the dry run. |
| Who does not fit a swap | Lines without seats; refuse the swap | Refuse, and list them. Lines without seats need a new booking record. |
| Moving passengers | One command; one command for each booking, with named or best available seats | One for each booking, because keys are declared in advance. Best available, because the public takes the same lowest seats that a plan would name. |
| Resuming a move | Derived request ids; the inventory itself | The inventory: a moved booking is no longer disrupted, and the version guards each command. Derived ids would return a stored `SOLD_OUT` after seats were freed. |

**What failed.** The first swap read blocked seats from the seat maps, where a seat that is sold on every leg hides its
block. Treating those seats as blocked reported passengers as unplaced who did fit. `GetTaggedDeparture` now returns the blocks.

With 128 commands in flight for each run, 35 of 500 runs in one client hit its backpressure. The runs of a process then shared 4,096, and now [queue](#many-trains-at-once).

**Measured** on three local replicas, while other work kept the machine's load average between 80 and 170:

| Case | Result |
|---|---|
| Moving 1,000 bookings, five times in each of two new JVMs | 510, 272, 281, 132 and 128 ms; 1,121, 564, 466, 414 and 371 ms |
| Swapping all coaches of 1,000 bookings | 74 to 458 ms |
| Moving 500 such trains at once, beside 20,000 holds/s | 13.1 s. The holds kept their rate; their worst latency rose from 83 to 481 ms. Not tried at peak load. |
| Two concurrent runs for each of 60 trains, with the leader killed | 60,000 bookings moved, each once; no seat twice |
| `bench execution --state 200MB --commands 1000000 --repeat 1 --scheduler sequential --workers 1`, user time of the process | Before: 58.2 and 59.8 s, and one run stopped by a timeout. After: 55.9, 54.0 and 55.5 s. No cost shows, but the noise exceeds 3%. |

## Many trains at once

`bench disruption` on 32 cores, with five replicas and 200,000 commands/s, while the runs of a process still shared 4,096 commands in flight. The host withheld 361, 175 and 26 s of processor time.

| Run | One train: median, maximum | 500 trains | Sales during them | Their worst second | Their median, p99 |
|---|---|---|---|---|---|
| 1 | 1.02, 2.09 s | 12.5 s | 99.2% | 69% | 54, 389 ms |
| 2 | 0.17, 0.43 s | 11.4 s | 99.1% | 72% | 30, 363 ms |
| 3 | 0.14, 0.43 s | 8.5 s | 99.0% | 91% | 16, 95 ms |

Every run also held its manifest and report on the heap, outside any budget. With 500 sent to one replica over HTTP, the median of its HTTP sales was 57 and 86 ms, and the maximum 490 ms.
`DisruptionQueue` now runs four at a time, so at most 512 commands are in flight. On a busy machine, with three replicas, 30,000 commands/s and 300 trains, alternately:

| | The sales' p99 | Worst second | Time |
|---|---|---|---|
| All at once | 90, 16, 63 ms | 98, 99, 97% | 4.7, 3.5, 5.4 s |
| Four at a time | 8, 20, 34 ms | 99, 98, 96% | 4.4, 7.8, 10.1 s |

The noise is as large as the gain. The queue stays because it bounds the memory, although the moves can take twice as long.

## Cost for a departure that uses none of this

Separate runs of `bench execution` varied by a factor of two on a busy machine. So the builds before and after all six capabilities (354792c8c and cd86a1be8) ran in one JVM, each in its own class
loader with a sequential engine, 900 trains and a million bookings. They executed 80 slices of 50,000 commands in turn, and the figure is the median ratio of their threads' processor time.

Eight JVMs gave +3.1, +2.1, +1.5, +3.7, +3.4, +1.7, +0.2 and +3.3%: a median of **+2.6%**. That includes unrelated changes: in a profile, compacting the booking slots took 0.8%, and looking up the caller for the
retailers' checks 1%. `state_bytes` of `bench execution --state 200MB --commands 1M --repeat 5` fell from 345.4 to 344.2 million.

## Crashes during a reseating

A separate, model-written checker drove three replica processes through HTTP and the command line. Eight sellers bought, held, amended and refunded with three quotas and single-gender compartments, and kept their own
record of each booking's tickets. During swaps and moves it killed the command, the leader or all replicas, or paused the leader. It replayed the feed to check seats, compartments and quotas after every
command, and compared the manifests, the export, the quota counts and searches with the record. In three runs with 52 faults, 44 of them before the command had ended, 12,310 moves and 4,551 reseatings, it found no seat sold twice, no passenger lost and no quota exceeded.
It found [a swap that refused passengers who fitted](bugs/swap-for-an-equal-sleeper.md).
