# Partial refunds and changes

## Problem

A cancellation took whole lines, so refunding one of four passengers needed an exchange, which fails once the train has left. A hold could not
change, a purchase could not gain a line, and an exchange took its seats before the fare difference was paid.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a refund names a seat | By line number and labels, which the state machine resolves for that line alone. | By index and definition hash. The front end would first have to read the booking, and a retry after the refund would find no seat to resolve. |
| Changing a hold, adding a line | One new command, `Amend`. | Widening `Exchange`: its line mask 0 means all lines, and callers rely on `NOT_PURCHASED`. |
| Exchange against a hold | A command with two references, which reads both bookings into the one draft in turn. | A second draft, reader and writer in every worker, for a rare command. |
| Its events | `BOOKING_RELEASED` for the hold and `BOOKING_EXCHANGED`, in one entry. | A new event with two bookings, which every projection would have to learn. |

## Traps

- A hold could not move, so its id was recorded only at its creation. A departure that it gains now records the id too; otherwise a new booking
  could take the id there after the expiry, and the old forward would lead to it.
- Storing a hold drops retired departures from its reference, which would make an incomplete hold purchasable. `Amend` rejects that hold.
- The client replaced the reference in the original command at each hop. With two stale references it would alternate between them.
