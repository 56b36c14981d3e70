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

## The layout in images

Everything above describes the layout of releases 0.1.x, in which each part of a departure was a growing byte array. It
cost about 3 µs per command, compacted its tables and details, and changed most of a departure's bytes between two
checkpoints. In an image, what counts is the 64-byte lines that a command reads and the lines that it changes.

### Decisions

These options were compared on paper, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Seat matrix | Seats numbered across the train; the legs of each 64 seats are adjacent, so a booking changes one or two lines. | A row per leg: a count would read about half as many lines, but a booking would change one line for each leg. |
| Bookings | Slots of 32 bytes in pages of 16, with a free list. Nothing moves. One line of up to four seats in one coach fits; the rest adds extension slots. | Four seats anywhere in the train take 52 bits, which leaves no room for a version beside a details id of 48 bits. |
| Details | One copy, whose id every share has. | A reference count: the shares are in different partitions, and retiring a departure declares only one. So only a command that sees all shares releases details for certain, and the rest is left to the mark phase. |
| Holds | A binary heap per departure. A purchase removes its entry if it is among the last eight, and otherwise leaves it stale; the heap is rebuilt when three quarters are. | A sorted array moves its entries when durations are mixed. A position in the slot changes other bookings' lines at every sift. A linked list changes two neighbours. |
| Memory of the heap | Allocated with its first entry and freed with its last, so quiet departures reuse a few lines that are dirty already. | A line in each root: 72,000 more lines to read and to checkpoint. |
| Remembered holds | A second heap, by discard time. | The same heap: on a busy train they outnumber the live holds, which would then sift into the middle and never be among the last eight. |
| Expired holds in reads | The read walks the due part of the heap, and masks those seats. | Reads cannot write an image. |
| Used ids | Pages of 8-byte fingerprints with their own index. A cancellation adds no second entry for a booking that began as a hold while the ring is under half full. | Sharing the booking index needs one hash for both, which would be that of the fingerprint: it has no secret, so a client could make bookings collide. Recording an id only when its booking ends changes the reply to an erasure after a retirement. |
| Retired departures | Any command that declares one clears it first. | Leaving it to the sweep: its shares would still refer to details that an erasure or a cancellation had released. |

`BOOKED_SEAT_AFFECTED` used to name the first affected booking in storage order. It now names the lowest id, so that no
reply depends on the layout. In the log of `FormatMigrationTests`, these 181 of 20,000 replies are the only ones that
differ from the old layout's.

### Measurements

The log is the standard workload, recorded with the old layout: 72,000 departures, 9.8 million preloaded bookings, then
10 million commands, of which the last 7 million are timed. Every reply was identical in both layouts. The machine was a
32-core AMD EPYC virtual machine with a load average of 50 to 170. A dependent load took 220 ns in 4 MB and 390 ns in
512 MB, and an independent one 28 ns, so in effect it had no third-level cache. Two runs of one build differ by up to
15%; variants ran at the same time, and times are CPU times of `SynchronousEngine`.

| Quantity | Value |
|---|---|
| Images | 880 MB: 544 of slot pages, 115 of roots, 48 of used ids, 35 of definitions; the rest is mostly stored results |
| Shares | 11.5 million in 15.8 million slots. 2.5 million belong to several departures; 0.3 million others have extensions. |
| Indexes | 290 MB. Building those of all departures takes 0.9 to 1.3 s of CPU time, which the workers share. |
| Changed lines | 131 bytes per command, stored results included, with a snapshot every million commands |
| Heap allocation per command | under 1 byte |
| Availability of one range | 0.6 to 1.1 µs (Zipf), 0.8 to 1.1 µs (uniform) |
| A million empty departures of 80 seats and 4 stops | 465 MB, and 67 MB to find them; a sweep takes 0.7 ms per partition |
| Cancelling one leg of 4,000 return bookings with 30 KB of details | 134 ms in all, in a cold JVM |

Each prefetch by itself, as the mean of three runs with it removed:

| Variant | µs per command | Kept |
|---|---|---|
| All of them | 2.42 | |
| Without the inventory's four levels | 3.64 | yes |
| Without the dirty bits of the lines that will be written | 2.87 | yes |
| Without the image's header and the shared segment's entry | 2.52 | yes |
| Without the chunk that the result is appended to | 2.38 | no |
| Without staggering the images' addresses, against conflicts in cache sets | 2.38 | no |

Prefetching the ends of the heaps together with the header of the result index gave 2.64 against 2.77 µs, in two runs each.

The whole engine on the same log, beside the old one and at a load average of about 70, as the median and range of seven
slices of a million commands, in µs per command. CPU time includes the core and background threads. The old engine kept
no used ids and hashed no lines.

| Engine | Elapsed | CPU time |
|---|---|---|
| Old, sequential | 3.0 (2.5 to 3.3) | 3.2 |
| Images, sequential | 2.6 (2.2 to 3.2) | 3.1 |
| Old, 8 workers | 0.70 (0.58 to 1.18) | 3.8 |
| Images, 8 workers | 2.1 (1.0 to 2.5); 1.3 in a second run | 5.3; 4.9 |

So under that contention the layout is barely faster on one worker, and slower on eight. A guess, not measured: a command
touches about a dozen lines of its partition besides those of its departure, and they miss when the third-level cache is
taken. With eight workers, 16% of the samples were context switches and wake-ups.

### What failed

- The dirty bitmap was assumed to stay in the cache. At 1.7 MB it does not, and marking a line took 18% of the profile.
- Fewer instructions gained little or nothing: no bounds checks at all, 7%; one check for all legs of a range, nothing.
  Groups of 16 or 32 requests, and searching six columns ahead in place of three, were within the noise.
- Avoiding the collector's write barrier when a view is bound to an image gained nothing, nor did the parallel collector.
- The target was 0.9 µs. The profile is flat: loading prefetched lines is 16%, and no other method has over 4%.

### Open

- A read pays for every hold that has expired since its departure's last command or sweep. When all commands stopped at
  peak, Zipf reads took 9 µs on average until the sweep.
- A share of three departures takes three slots. Moving the details id into the extension would save about 5% of the images.
