# A bound on disk use

## Problem

With tickets at 200,000 commands/s and repeated rejoins, details files reached 18 GB for a state of 10 GB, and 6 GB for 1.4 GB.
They filled the disks, and sales stopped. A replica whose disk was full then exited at every start.

| Cause | Now |
|---|---|
| A collection moved an eighth of the state for each checkpoint, at 128 MB/s. | It takes all the excess, and frees 1.5 bytes for each new one. |
| It aimed at 25% of garbage, which costs the most copying. | 100%, and less only on a small disk |
| It paused while a transfer was served. | It waits only for snapshots that are older than its marks. |
| Only the next checkpoint freed its files, so it stopped without room for all images. | It stores the manifest again after each file. |
| Its marks needed a checkpoint, which needs room. | A compaction takes them from the stored images. |
| The estimates missed details that were released before a transfer delivered them, and shared details counted once for each reference. | A checkpoint recounts, with a bitmap for each run. The transfer no longer does, which had cost it 1.5 s of processor time. |
| The log kept 4 to 8 GiB whatever the free space. | It gives way first. |
| A transfer needed room beside an old checkpoint that was mostly garbage. | A replica with a gap deletes that checkpoint. |

## How much garbage

A cancellation picks uniformly among a departure's bookings, so a booking's lifetime is exponential, and its age says nothing about its
future. Let the files be `a` times the live details. The oldest file then has the live share `u = exp(-a(1 - u))`, and each new byte
costs `u / (1 - u)` copied ones. These figures are computed:

| Design | Files, times the live details | Bytes copied for each new byte |
|---|---|---|
| Copying | 1.25 | 1.7 |
| Copying | 1.5 | 0.72 |
| **Copying** | **2** | **0.25** |
| Copying | 3 | 0.06 |
| Punching holes; a block of 4 KiB overlaps 4.2 records of 1,250 bytes | 2.1 | 0 |
| Separate files by age | No gain, since the lifetime is memoryless | |

Holes would save a quarter of the details' writes, which is 6% of all writes. They would take 13,000 calls a second, each a change to
the file system's journal and a discard. A backup's hard links rely on files that never change, a run's checksum covers all its bytes,
and erased details would stay in partly live blocks, so the purge would still copy. They were not built.

## Runs

| Run | Result |
|---|---|
| Tickets, 2.3 GB, two rejoins, five machines | Details files peaked at 4.8 to 5.4 GB and returned to 4.1. Before, they reached 5.2 to 6.3. |
| Tickets, 10.4 GB, two rejoins, disks of 24 GB | Verified. The log shrank from 4.5 to 0.7 GB, and at least 2.0 GB stayed free. |
| One replica with 2.1 GB, killed, and its disk filled to the last block | It deleted 3.8 GB of log, and sold after 3 s. |
| The same disk filled again | It compacted its details from 3.8 to 2.1 GB, and sold after 11 s. |

## What failed

- The recount made the checkpoint that closes a gap take 6 s instead of 0.7, since that is an engine's first. It now waits for the next.
- Collecting file by file needs the least room, but never merges the runs of different files. Each generation made the runs smaller,
  until the padding exceeded the details. Only a compaction uses that order.
- I expected a peak of three checkpoint intervals above the limit. The test showed four: a collection starts when its checkpoint ends,
  and the next is planned only at a marker after it has finished.
- The first version deleted the old checkpoint whenever a transfer was refused, which an existing test forbids. It now stays if the disk
  would be short without it too.
- A file of ballast would cost each start its writes. The spare log files serve as one, since a start may truncate them. At first every
  start on a full disk did, and a second fill of the disk then left no room to compact.
