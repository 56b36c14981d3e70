# The layout of a departure

## Problem

A command runs on a cold 2 GB state, its mutable bytes decide how long a rejoin takes, and replies must be the same on
every replica whenever space happens to be reclaimed. The options below were compared on paper; only the chosen layout
was built and measured.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Occupancy | One row of seat bits per leg. A range is an OR of rows, 64 seats at a time, and adjacent seats are shifts and ANDs. | A leg mask per seat: a count reads every seat, and 128 stops need two words each. |
| Holds | In the same matrix as sales, plus a list per coach sorted by expiry. Expired holds are a prefix; a read masks them out. | A matrix of sales only: every read would scan all live holds. A heap: a purchase could not find its entry. |
| Bookings | A hash index over an append-only record area, rebuilt when an eighth is garbage (`RecordTable`, shared with stored results). | A sorted array gives the manifest its order for free, but an insertion grows with the bookings. The manifest instead selects the lowest ids on each page, in one pass. |
| Several departures | Symmetric shares, each with a copy of the details. | A home segment, as first designed: retiring the first train of a journey would lose the details of the rest, and a manifest would have to read other segments. The copies cost 15% more details in the standard workload. |
| Details on holds | None, so one 8-byte field is either the expiry or the details location, and a purchase rewrites its record in place. | |
| Expired holds | Remembered for their own duration, at least 10 s. | "Until reclaimed" makes the reply depend on sweeps. A fixed 15 minutes would keep 14 million records at peak. |
| Names | Requests use indexes and an optional definition hash. | Names in requests double their size. Indexes alone could sell the wrong station after a timetable change. |
| Changed timetable | Match stops and seats by name and rewrite the indexes. | Requiring equal indexes would reject a new stop before any sold one. |

## Measurements

One thread of a 32-core AMD EPYC virtual machine that other builds were using (load average about 20), so times are
upper bounds. 72,000 departures of 549 seats and 4 to 32 stops, 8.5 million bookings (9.8 million shares) with 140 bytes
of details, then the standard mix with Zipf 0.99 and no redraw for full trains (84 to 88% accepted).

| Quantity | Value |
|---|---|
| Empty departure (header, nine coaches) | 1.9 KB |
| Mutable bytes per share, index included | 49 |
| Request, result | 107 bytes, 7 bytes |
| Heap allocation per command | under 1 byte |
| Validation | 70 to 90 ns |
| Load of one departure: encode, validate, execute | 11, 24 and 30 µs at best |
| Command on `SynchronousEngine` | 4.7 to 5.5 µs |
| Availability on `SynchronousEngine` | 1.7 µs (Zipf), 2.7 µs (uniform) |

The estimate had been 300 to 500 ns per command, and it was wrong by a factor of ten. Huge pages for `malloc` alone
changed nothing measurable (4.7 to 5.3 µs without, 4.7 to 5.5 with). Of the profile samples under the state machine,
about 40% are the first touch of a part, which `SynchronousEngine` does one miss after another, and about 30% are
`appendDetails`, nearly half of that in `realloc`. Parsing, search and encoding are a small remainder.
