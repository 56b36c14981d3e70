# Tables without a stored index

## Problem

The first `RecordTable` stored its slots, so their hash had to be the same everywhere, and it was unkeyed: 40,000
commands with colliding ids took 4.3 s on every replica. It was also rebuilt in one piece, which paused a departure at
60,000 commands/s for 50 to 130 ms every few seconds. Its format was released.

## The key

| Option | Assessment |
|---|---|
| A replicated secret | Needs a log entry, a place in the state, and backups that keep it. The slots and their pauses stay. |
| Store only records, and derive the index with a key of each process | Chosen. Heads fell from 822 to 747 MiB. The index takes 140 MiB of memory, and is built by the first lookup. |

The map from segment keys had the same defect, since a command may name any key, and is keyed too. The maps inside a
checkpoint's writer are not; they are off the command path.

## Migration

| Option | Assessment |
|---|---|
| Convert when a checkpoint is loaded | Replicas convert at different positions, and then reclaim garbage at different times. Their digests differ, and a table near its limit could answer an acknowledged command differently. |
| Keep version 1's rebuild times, so that converting commutes with executing | Keeps the pauses. |
| Each entry names the version that it writes | Chosen. It costs `Version1Table`, about 120 lines. |

A recorded log of 15 million version 1 commands gave the digest of release 0.1.0 on the new code. Three replicas of that
release were killed under load, one with an older checkpoint and log, and had equal digests on the new code before and
after more load. A rolling upgrade would need the leader to learn that every replica reads version 2. It was not built,
so this upgrade stops the cluster once.

## Compaction

Times are from replaying recorded logs on 8-core virtual machines. "One train" is 500,000 commands/s on 8 departures,
whose 32 result tables grow to 312,000 live records each, all at the same time.

| Step | Own effect |
|---|---|
| A gap that moves 8 KiB per change | No steady pause, but each result moved 2.7 times, with a cache miss in the index each: 12% of all time, and the hot train was 10% slower than before. |
| Insertions fill the gap | A table of results becomes a ring. 8% of all time, equal to the old rebuilds. |
| Compact details only when their garbage exceeds the table's length | Hot train: 4.8 to 3.9 µs. Each compaction scanned the table, which there is mostly remembered holds. |
| Double a large index in place, one bucket per insertion | Building it anew had taken 25 ms per table. One train's longest delay: 170 ms before, 77 to 135 ms after. |
| 0.6 KiB per insertion instead of 8 KiB | The longest delay in a warm JVM: 6 ms, apart from the harness's garbage collections of 9 to 10 ms. |

Wrong guesses:

- **Bounded steps bound the delay.** They bound one command's. While a table grows, its scan finds nothing to drop, and
  8 KiB per 34-byte insertion is a pause spread over a thousand commands. Reallocation and page faults were blamed first.
- **A ring may grow by a share of its length after each pass.** It then grows without bound, because its length includes
  the garbage behind the gap. A test with mixed deadlines found that. The allowance now counts the bytes that a pass kept.
- **Of two records with one id, the later in the table is the newer.** Not in a ring; the later discard time decides.

Growth still copies a part, which took under 5 ms for 13 MB of prefaulted memory. With a prefaulted reserve of only
100 MB, one train outran it and copies took up to 130 ms. A part that grows in reserved address space was not built.

## Slack

| MiB, for a state of 2,348 | Length | Spare capacity | Index |
|---|---|---|---|
| Results | 117 | 140 | 38 |
| Bookings | 515 | 96 | 112 |
| Coaches, headers | 132 | 46 | |
| Details | 1,583 | 101, and 172 at the ends of full extents | |

| Change | Memory | Time per command |
|---|---|---|
| A details record may continue in the next extent | -169 MiB | None measurable |
| Indexes start at 7 entries per bucket, not 6 | -11 MiB | None measurable |
| A small part keeps 256 idle bytes, not 1,024 | -105 MiB | +4%; reverted in 6d07512 |

Shorter booking records (a one-byte version and length, runs of seats) would save about 8 of 43 bytes. They need a
second codec in the inventory for old entries, and the benchmark would preload more bookings instead. Not built.
