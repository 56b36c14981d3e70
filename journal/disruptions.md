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

With 128 commands in flight for each run, 35 of 500 runs in one client hit its backpressure. The runs of a process now share 4,096.

**Measured** on three local replicas, while other work kept the machine's load average between 80 and 170:

| Case | Result |
|---|---|
| Moving 1,000 bookings, five times in each of two new JVMs | 510, 272, 281, 132 and 128 ms; 1,121, 564, 466, 414 and 371 ms |
| Swapping all coaches of 1,000 bookings | 74 to 458 ms |
| Moving 500 such trains at once, beside 20,000 holds/s | 13.1 s. The holds kept their rate; their worst latency rose from 83 to 481 ms. Not tried at peak load. |
| Two concurrent runs for each of 60 trains, with the leader killed | 60,000 bookings moved, each once; no seat twice |
| `bench execution --state 200MB --commands 1000000 --repeat 1 --scheduler sequential --workers 1`, user time of the process | Before: 58.2 and 59.8 s, and one run stopped by a timeout. After: 55.9, 54.0 and 55.5 s. No cost shows, but the noise exceeds 3%. |
