# Seat properties and compartments

## Problem

A seat was only a label. A family of four got 13, 14, 21 and 22 while compartment 31 to 34 was empty, and a wheelchair space could only be sold to anyone or blocked.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Encoding | A section at the end of a definition, only if a coach has a layout. Other definitions keep their hash, and release 0.2 ignores the section. | A field in each coach, which changes every hash. |
| The search | `TrainLayout`, on bit sets, for a line with criteria or a class with compartments. The operator's plans call the same code. | Extending the allocation-free `SeatSearch`: it would slow every sale, and the plans would need a second copy. It only masks wheelchair spaces, which most trains have. |
| A compartment's gender | Derived from two more matrices of occupied seats, which `setOccupied` maintains. | A field that the first occupant sets: it needs a count for each leg to be cleared, and reads would have to undo expired holds in it. |
| A whole compartment | The line takes all its seats. | A flag that closes the other seats: every count of free seats would have to learn it. |
| Preferences | They rank choices within one level of closeness. | Filtering first: a couple that prefers windows would sit in two rows. |
| What a move keeps | The line's stored gender and whole compartment, and the restricted properties of its present seats. | Storing the required properties, which a new definition renumbers. |

## Traps

- A seat can have a woman on one leg and a mixed line on the next. So the seats of other genders are computed leg by leg, not from the unions over the range.
- A new definition can merge two compartments without touching a label. It is rejected for lines that depend on their compartment, and a reseating is checked for each compartment and leg.

Not built: a seat near another booking, and unmet preferences in the receipt.
