# Checkpoint layout, pacing and loading

All figures are from one shared 32-core virtual machine (ext4, load average 3 to 15), with synthetic drivers for one
replica and no network. They are single runs unless a range is given. Reads use O_DIRECT, so the guest's page cache is
not involved; the host's cache may be.

## Problem

Under load nearly all 72,000 heads (0.5 GB) change between checkpoints, and most of the 288,000 details (1.5 to 20 GB)
grow by a few hundred bytes. A checkpoint must not rewrite the details, must not need a second copy on disk, and must
load its heads in a fraction of a second.

## Layout

Considered and rejected on paper, not built:

- A file per segment: 72,000 creations and syncs per checkpoint.
- Updating slots in place: small random writes, and a crash damages the only copy.
- Compaction from disk to disk: it needs random reads of bytes that the replica has in memory. Rewriting from the
  snapshot needs none, and repairs a damaged file by the same path.
- Rewriting a whole details when its chain is too long: with chains of 4, that is the whole 20 GB every 4 checkpoints.
  Only the small extents at the end are merged, and an older one only if it is no larger than the merged bytes.

Chosen: append-only files, one per concurrent writer and kind, in key order. Key order makes the extents of neighbouring
segments adjacent within each checkpoint's files, so that a batch of segments loads with a few reads per checkpoint.

Fourteen checkpoints from 4 threads, in which 95% of the heads change, 70% of their details grow by 50 to 350 bytes and
2% are replaced:

| Checkpoint | Changed MiB | Written MiB | Live MiB | Disk MiB | Peak MiB | Manifest MiB | Put ms | Commit ms |
|---|---|---|---|---|---|---|---|---|
| 1 | 1,907 | 1,907 | 1,907 | 1,908 | 1,903 | 14 | 1,068 | 162 |
| 2 | 519 | 543 | 1,943 | 2,098 | 2,446 | 17 | 437 | 137 |
| 8 | 519 | 573 | 2,143 | 2,605 | 3,210 | 23 | 414 | 121 |
| 14 | 519 | 642 | 2,322 | 3,104 | 3,769 | 24 | 561 | 239 |

Write amplification over checkpoints 2 to 14 was 1.11, and was still rising as garbage collection began. The first
checkpoint wrote 1.9 GB/s. A commit took 82 to 314 ms, and a rejoin by transfer pays for one.

## Pacing

The engine held 2 GB under 200,000 commands/s with Zipf 0.99, while a thread wrote and synced 32 KiB every millisecond
as the log does. The start delay was 600 ms.

| Mode | Duration s | Snapshot copies MiB | Sync p50 ms | Sync p99 ms | Sync max ms |
|---|---|---|---|---|---|
| No checkpoint (5 runs) | | | 0.29-0.33 | 0.8-1.7 | 2.1-3.4 |
| 128 MiB/s (3 runs) | 4.7-4.8 | 227-228 | 0.31-0.36 | 1.3-1.7 | 10.6-11.7 |
| Unpaced, 2 tasks (2 runs) | 1.0 | 76-79 | 0.46-0.49 | 5.3-7.1 | 9.4-15.3 |

Pacing keeps the log's p99 in its idle range, and costs three times the copies: 11% of the state. The cause of the one
slow sync in each paced checkpoint was not isolated; the unpaced manifest write and the deletion of old files are the
candidates.

## Opening the manifest

A 24 MiB manifest in a cold JVM: reading it takes 15 to 20 ms, and first touch of its arrays 16 ms.

| Variant | Whole `open`, ms |
|---|---|
| Structure checks through accessors | 120-139 |
| Checks that index the arrays directly (they take 22 ms) | 115-119 |
| The same with `-XX:+UseTransparentHugePages` | 91 |
| The same with an AOT cache, on a manifest of 6 checkpoints | 49-50 |

## Loading heads

Reading and checksumming all heads from 4 or 8 threads takes 0.21 s. Sorting them by location took another 55 ms in a
cold JVM, so they are grouped by block in linear time instead. Installing them in the engine took far longer:

| Variant | All heads installed, s |
|---|---|
| Hash each head | 1.2-1.3 |
| The same, C1 only | 0.68 |
| The same, AOT cache | 0.60-0.62 |
| No hash | 0.74 |
| No hash, `glibc.malloc.top_pad` 64 MiB instead of 4 MiB | 0.43-0.63 |

The first guess was page faults, but huge pages alone changed nothing. A profile put half the samples in the hash's
byte-array reads, and C1 alone was faster than tiered compilation: eight threads ran profiled code and shared its
counters. The loader now trusts the hash in the manifest, because the CRC was taken from the same buffer as the hash, and
the scrubber checks the hash later. The larger `top_pad` helps the heads, but the details then took 2.7 to 3.0 s instead
of 1.8 to 1.9 s.

A command's demand promotes the block around its head instead of reading the head alone. A backlog demands most heads
at once, and 72,000 separate reads would replace 500 large ones. This was reasoned, not measured.

## Room for the log

With 8 GB of state on a 24 GB disk, a checkpoint took the last free bytes, the next write of the log failed, and three of five
replicas stopped. Commands are refused earlier, but that threshold counts only heads, and this checkpoint also wrote gigabytes of
details. A checkpoint now fails rather than leave less than two files' worth of space. That run was not repeated; a unit test
covers the reserve. Its first assertion passed without the reserve too, and was replaced.
