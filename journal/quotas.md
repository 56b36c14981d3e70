# Fare quotas

## Problem

Only a coach's class was counted. A shop's own counter of saver fares is not atomic with a hold, and does not learn of its expiry.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the table is | After the seat matrix, with one bit in the header. | A pointer in the root, which has no free field: every departure would grow, and stored images would need a migration. In the definition: each change of a limit would change its hash, and read as a manual change to imports. |
| When tickets move | In `SeatMatrix.setOccupied`, which every sale, expiry, refund and reseating already calls. | A call beside each of its callers, of which one would be forgotten. |
| What a line stores | A row number in one extra word of the extended record. Such a booking takes 64 bytes instead of 32. | Bits of the 32-byte record, which has none left. |
| How a request names it | By name. | By row number, which needs a second hash and retry loop, since quotas change apart from definitions. |
| A line without seats | No seats, a ticket count, and the coach mask 1. | The mask 0, which receipts, links between shares and forwards all read as "not on this departure". |
| A displaced passenger | Seats outside any quota. | The target's quota of the same name: it would strand passengers beside free seats, or exceed the limit. |

A read cannot free expired holds, so it subtracts their lines from a copy of the counts. Nested quotas, limits that differ by leg, and release times are not built.
