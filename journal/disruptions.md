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
