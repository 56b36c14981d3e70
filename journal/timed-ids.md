# Timed ids

## Problem

Every hold and cancellation left an 8-byte used id for months, and every keyed command 16 more: 6 bytes a command through the Java
client, and 35 for an abandoned keyed hold. At 200,000 commands/s that fills a 32 GiB machine in hours. An HTTP result took about
130 bytes for at least 11 minutes. A record can only be dropped if a later use of its id can be refused without it.

## Decision

An id states its **expiry**: `TTTTTTTT-c1aa-8ba2-RRRR-RRRRRRRRRRRR`, or `cinnabar-until-SECONDS-TEXT` over HTTP. Until then its result and
used id are kept whatever the load. Afterwards it gets `ID_EXPIRED`, with an unknown outcome.

These options were compared on paper.

| Option | Why not |
|---|---|
| A creation time and one window for all | Ten minutes at the peak over HTTP are 12 GB, and a person at the command line needs hours. With an expiry, each caller pays for its own window. |
| UUID version 7 as the timed form | Callers already use it, also for retries days later. |
| A marker in `KeyedCommand` instead of the id | A cancellation must see from the booking id alone that it needs no record. |
| Making `BookingId.createRandom()` timed | Programs store such an id and use it later, and it would depend on their clock. |
| Used ids as records of the result store | 36 bytes and a 25-byte index entry, against 8 and about 10. |
| A FIFO ring with one expiry | One id of 24 hours would pin all later ones. Chunks of 31 are freed from the head by commands, and anywhere by sweeps. |
| Windows of 30 days, as long as opaque results at low rates | Their results could not shrink under load, as opaque ones do. The limit is 48 hours. |
| `duplicate-booking` for a late retry whose booking lives | It says "not applied". The HTTP problem names the booking id instead. |
| Opaque records in files beyond their budget | A worker would wait for a disk on each sale. New sales under opaque ids are refused instead. |

The 32-bit marker occurs by chance in one of 4 billion hashed HTTP keys, which is once in six hours at the peak, so such a hash gets
a bit inverted. The 64 random bits need only differ among ids of one second: at a constant peak, two collide about once in 30
years, and the second request then gets `REQUEST_ID_REUSED`.

**Erasure** nearly regressed. It confirms that an ended booking's details are gone by its used id, which no longer exists. But a
reference that the cluster issued proves that the booking was on those departures, and a move leaves a forward for five years. So no
share and no forward mean that it ended. A reference that a caller builds from an id declares all coaches, proves nothing, and gets
`BOOKING_NOT_FOUND`. A retirement still writes used ids, for 90 days: they grow with the seats, and not with the commands.

**The budget** is a quarter of the memory limit. Sweeps measure it outside the state, and the front end refuses, so execution does not
depend on it. Results under opaque keys count too, since they are five times the records. The sweep samples the first record of each 1 KiB chunk in the
queues of 5 minutes or more. A stored counter would be exact, but would miss the results of earlier versions.

## Results

A compact record has no segment key (8 bytes less), and its receipt has no booking id (16) and no repeated coach and class.
Computed from the layouts for the standard mix, that is 77 bytes instead of 101, plus about 25 of index. Deriving a receipt from its booking
was not built: the result would have to be written when the booking or its definition changes, which 80% of holds do within milliseconds.
The lifetime matters far more: 70 s instead of 11 minutes is a ninth.

`bench retention --engines 4` ran a billion commands in 180 days of log time, once, before the compact records. All 62 million retries were
right: 24 million within their window, and the others up to 179 days late. The state levels off when the first retired departures are 90 days old:

| Day | 18 | 54 | 90 | 108 | 144 | 180 |
|---|---|---|---|---|---|---|
| State, MB | 112 | 268 | 424 | 433 | 433 | 433 |
| Allocated, MB | 157 | 329 | 505 | 541 | 559 | 569 |

Allocated memory follows each partition's high-water mark, and rose by 4 MB in the last 100 million commands.

## Pools of booking slots

A departure's pool of booking slots kept its high-water mark, and under the standard workload its bookings follow a random walk. So
the state grew with the square root of time, up to the trains' capacity. This is the standard workload at a fortieth of its trains,
bookings and rate, on the engine alone, in one run:

| Minutes | 5 to 10 | 10 to 20 | 20 to 30 | 30 to 45 |
|---|---|---|---|---|
| Bytes for each command | 0.49 | 0.24 | 0.16 | 0.12 |

So a soak of 30 minutes missed the target of 0.1. A sweep now frees a pool's emptiest pages while it has a page more than its used slots,
4 spare ones and a 64th (`PoolCompaction`). Rewriting a whole departure would dirty every line, so only the slots of those pages move, and the
free list is linked again. A page stays while a queue of holds has an entry for it, even a stale one, since polling reads that slot.

The same workload for 30 minutes of log time, with a sweep every 30 s, on the engine alone, seeds 1 to 3:

| | Bytes for each command, in the last third | State at the end, MB |
|---|---|---|
| Before | 0.155, 0.174, 0.170 | 56.0, 56.0, 56.0 |
| After | 0.012, 0.043, 0.032 | 53.1, 53.2, 53.2 |

The time that it adds to a sweep and the lines that it adds to a rejoin were not measured, nor was `bench soak` run with processes.
