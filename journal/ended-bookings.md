# Remembering bookings that ended or moved

## Problem

In 0.1.2 a cancelled, released or exchanged booking left no trace on its departure. Once its stored result had expired, a
retry of the `Buy` purchased it again. After an exchange, the customer's reference gave `BOOKING_NOT_FOUND`, which was also
the documented success of an erasure, while the details stayed readable on the new train. A backup copied the checkpoint,
with the details of cancelled bookings that no compaction had reclaimed yet. At the memory limit, a retry of an applied sale
was refused as not applied.

The standard workload ends about 80,000 bookings a second, and whatever they leave behind moves in a rejoin. The sizes
below are computed from the layouts. Only the chosen options were built, and their cost in time was not measured.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What an ended booking leaves | 8 bytes in a ring that only appends or overwrites: 0.64 MB/s | A record in the booking table: at least 19 bytes, which compactions move and manifests scan. Keeping results for days: 50 bytes for every command. A Bloom filter: rejects new ids too often, and cannot forget the oldest. |
| When a hold's id is written | At its creation | At its expiry: no command runs then, so replies would depend on when space is reclaimed. |
| When a purchase's id is written | At its cancellation or retirement | At its creation: simpler, but bookings of 0.1.x need the later hook anyway. |
| The fingerprint | 61 bits of an unkeyed hash; the index, which is not state, uses a keyed one | A secret key in the state: a client that knows an id well enough to compute a collision can send that id itself. |
| Where the history is | Parts that a booking part implies | Declared parts: clients of 0.1.x do not declare them. |
| Forwards | A table of their own, with whole ids | In the ring: a million holds on a busy train would overwrite the forward of a live booking. |
| A moved booking's reply | `STALE_REFERENCE`, one step at a time | Updating all earlier forwards: a command would have to declare every departure that the booking ever had. |
| New causes | An old cause, and the exact one as a last byte | New ordinals alone: a client of 0.1.x fails to decode them. It ignores trailing bytes. |
| Cancelled details in backups | The backup passes each batch of segments through the state machine's purge | Compacting at each cancellation: copies a part's details every time, and sends them again in a rejoin. A log entry that compacts everything before the backup: stalls sales, and does not cover `--stored`. |
| Retries at the memory limit | The refused command enters the log with a deadline that only looks up | A read: it would need a second path to the stored results. Admitting it: the front end cannot know that it is a retry. |
| Closing sales with a full result store | A sixteenth of the store is for the admin role | Executing without storing the result: a delayed copy could close sales again after a later opening. |

## What the first design got wrong

- **A cycle.** A booking goes from A to B and back, and A is retired. A still says B, and B says A. A departure that a
  booking returns to now gets the new forward, and among several the highest version decides.
- **Forwards only on leaving.** A booking on A gains B, and A is retired: the first reference names only A. Every change of
  the set of departures now writes forwards.
- **An untrue erasure.** A cancelled journey on A and B, erased by its id and A alone, would be reported as gone while B
  still had the bytes. Three bits of the ring's entry count the other departures, and such a request gets
  `BOOKING_NOT_FOUND`.
- **Lookups inside a mixed frame.** Sending the whole frame and refusing some commands afterwards tells a client of 0.1.x
  that the others were not applied. The lookups go first, alone.
- **Rejected requests in the ring.** A retry of a request that was first rejected has no booking to collide with. Marking
  its id as used would break callers that try again with one id after `SOLD_OUT`, so that case belongs to the caller's key.
