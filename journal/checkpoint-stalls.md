# The stall at the end of a checkpoint

## Problem

In `bench checkpoint`, p99 rose from about 10 ms to between 64 and 131 ms as each checkpoint ended.

## Cause

The first guesses were the manifest's write and its large arrays. But the file system is mounted with `discard`. A script
wrote and synced 32 KiB every millisecond, as the log does, while another thread deleted 64 MiB files:

| Deletion | Slow syncs |
|---|---|
| `unlink` of 16 files | 14 in a row, of 12 to 26 ms |
| `unlink` of 6 open files, then truncation by 2 MiB every 6 ms | None over 4 ms |

Each checkpoint drops about a gigabyte of old heads, on five replicas that share the disk.

## Decision

`SpaceReclaimer` truncates unlinked files by 1 MiB every 5 ms. A file that a backup has linked is only unlinked, and so is
any file when under 4 GiB are free. Reusing the files would avoid the discards altogether, but a file's name and header
carry its id; that was not built.

Afterwards, the worst 100 ms of each 2 s had a p99 of at most 49 ms through three checkpoints of a rejoin run. A second
`bench checkpoint` lost a fifth of its CPU time to the host and reached 260 ms, so the gain in that scenario is unproven.

## Also changed, and not measured by itself

- A checkpoint stays paced until its copies reach 20% of the state, instead of 15%.
- Checkpoints yield to a peer's recovery. Deferring them past the benchmark's 10 s window was rejected: it would improve
  the figure and not the product.
