# Log format and write path

## Problem

After a power loss on every replica, a majority must elect a leader with no operator, so a torn tail must never count as damage. But a flipped bit in the last synced record must count, or a replica votes with a shortened log. With one checksum per record both look the same: the last record fails its checksum. The log also has to sync in about 0.2 ms, append and read at 1 GB/s, and open without scanning 4 GiB.

## Design

These choices were made by reasoning; the alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| A checksum and the file number in every 512-byte sector | Record checksums, and a second sync of a "synced up to" marker | A power loss leaves each sector old or new, and both are valid. So an invalid sector is damage, at a cost of 3.2% of the bytes and no second sync. |
| New files are filled with valid empty sectors | Zeros | A zeroed sector would look unwritten. The fill is needed anyway, to allocate the blocks. |
| Each sector names the start of its write | Nothing | A sector of a later write proves that a gap before it was synced. |
| The last 4 KiB block is rewritten with its synced sectors unchanged | Padding to 4 KiB | Padding averages 256 bytes per sync instead of 2 KiB. Measured stored/payload: 1.12-1.14 at 5,000/s of 4 KB, 1.15-1.18 at 20,000/s of 1 KB, 1.04 at 32 KB. |
| A truncation or reset begins a new file | Overwriting, or replacement records | Indexes in a file are consecutive, so a binary search works, and readers never race with an overwrite. It costs the rest of one file. |
| The highest file is always a spare | A manifest | The loss of the last used file shows, and beginning a file needs no rename or directory sync on the append path. |

## Measurements

`LogBenchmark` on a 32-core virtual machine with ext4 that other builds shared (load average 3-9). Three alternating runs of each variant; each cell is the range. The latency is that of 5,000 entries/s of 4 KB after warm-up.

| Variant | New files: p99 ms | New files: GB/s | Recycled: p50 ms | Recycled: GB/s | 1 MiB reads: GB/s |
|---|---|---|---|---|---|
| Direct, bulk appends extend the file to 256 MiB | 1.2-2.2 | 1.08-1.26 | 0.19-0.22 | 0.96-1.66 | 0.99-1.24 |
| Direct, no extension | 1.9-3.6 | 1.03-1.29 | 0.21-0.22 | 1.45-2.10 | 0.97-1.24 |
| Buffered, with extension | 8.3-21.1 | 0.27-0.43 | 0.20-0.26 | 0.61-1.27 | 2.2-2.7 (page cache) |

- **Direct I/O** gains 3 to 4 times in bulk throughput on new files, and a p99 about 4 to 10 times lower. It gains nothing in p50 on recycled files, and loses half the read rate against a warm page cache, which would hold 4 GiB per replica.
- **Extension for bulk appends was a wrong guess.** I expected the fill of new files to halve the catch-up rate. But the fill runs beside the appends, and this disk takes both. The variant is in commit e2be246. It should win on a disk with a bandwidth cap, which I did not measure. What remains: the last file is extended while no spare is ready, and for an entry larger than a file. That version measured 0.79-1.28 GB/s on new files and 0.89-1.43 GB/s on recycled ones, later and not alternated with the others; its latencies show that the disk was busier then.
- The first two seconds of a run have a p99 of 3-16 ms; the next two, with the same load, 0.8-3.6 ms.
- On a quieter machine (load average 2.7, one run of the first variant), recycled files gave p50 0.18-0.21 ms and p99 0.36-0.59 ms at all three rates.
- A verified read spends 57% of its time in the read call (1 MiB direct reads: `dd` reaches 3.2 GB/s), and reads 12% more than it returns. It does not overlap I/O with verification; callers that need more use several threads.
- The first seek structure sampled one sector per 128 KiB on demand, and sizes were estimated from a file's average entry. With mixed entry sizes the estimate was off by 2.0 to 2.5 times, and each new range cost extra 4 KiB reads. Now the writer and the readers record a batch every 64 KiB, and estimates interpolate between those.
- Opening 4.1 GiB takes 87-121 ms in a new JVM and 30-73 ms the second time. It reads about 8 MiB.

## Do the tests catch bugs?

`LogCrashTests` compares the reopened log with a model after seeded crashes, I/O errors and power losses. Each of these changes was planted once:

| Planted bug | Caught by |
|---|---|
| The remains of a torn write are not erased | `LogCrashTests` |
| No directory sync after renaming a spare | `LogCrashTests`, `LogDamageTests`, `LogTests` |
| Open does not sync what a killed process left unsynced | `LogCrashTests` |
| The commit index is published before a queued truncation | `LogCrashTests`, `LogTests` |
| Old files are deleted before a reset is durable | `LogCrashTests` |
| A torn extension is not cut off | Nothing at first: it does harm only after the file is recycled and torn at that sector. `LogCrashTests` now checks that every sector is valid, and catches it. |
