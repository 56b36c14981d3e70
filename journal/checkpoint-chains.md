# Checkpoints as chains of lines

This replaces the layout of [checkpoint-store.md](checkpoint-store.md). Its commit protocol and pacing remain.

## Problem

Under load nearly every head changed between two checkpoints, so each checkpoint wrote nearly all of them and took 7 to
8 s. Checkpoints were therefore up to a minute apart, and a restart replayed that minute. With images, a snapshot knows
which 64-byte lines changed. The questions were how to keep the chains of deltas short, and how often to write one.

## Which images are written whole

| Option | Result |
|---|---|
| Rewrite a partition when its own chain passes twice its image | Rejected on paper. Chains start together, so they fall due together. A cold partition never falls due, and pins a few bytes of every file, which needs a second collector. |
| Rewrite 1/N of the partitions in each checkpoint | Rejected on paper. The cost does not follow the load: an idle replica rewrites as much as a busy one. |
| Rewrite the oldest chains, with as many bytes as the deltas take | Chosen. Files die in the order of their birth, so lines need no collector, and the rule keeps no state between checkpoints. |

`ImageWriter` needs no estimate of the deltas: it takes deltas from the young end of the order until it has credit, then a
whole image from the old end. Each chunk is charged 16 KiB more, which keeps a quiet replica from building chains of
thousands of tiny chunks. That constant is not measured.

Every extent starts at a block boundary. This wastes 2 KiB for each chunk, and removed the write buffers: an extent is
readable and can be listed as saved progress as soon as its call returns.

## Interval and ratio

One process recorded the standard workload at 200,000 commands/s of log time on a 2 GB state (images of 0.82 to 0.97 GB),
and wrote the same snapshots to eight stores. The figures cover 64 s after 16 s of warm-up. They are byte counts, so the
load on the machine does not affect them. The ratio is whole bytes to delta bytes.

| Interval, s | Ratio | Lines, bytes/command | MB/checkpoint | Chains, % of images, mean | Files of lines, % of images, most |
|---|---|---|---|---|---|
| 1 | 1 | 395 | 79 | 140 | 191 |
| 2 | 1 | 320 | 128 | 142 | 196 |
| **4** | **1** | **254** | **204** | **143** | **197** |
| 8 | 1 | 199 | 318 | 142 | 198 |
| 16 | 1 | 132 | 421 | 140 | 194 |
| 4 | 0.5 | 201 | 161 | 173 | 280 |
| 4 | 2 | 345 | 276 | 122 | 160 |
| 4 | all whole | 1,173 | 939 | 100 | 113 |

Deltas thus save a factor of 4.6 at 4 s. I expected the bytes to depend little on the interval, but each doubling
saves a fifth or more, presumably because popular departures and the stored results dirty the same lines again.

At 4 s a replica writes 51 MB/s of lines, two and a half times its log, and five replicas on one disk write 255 MB/s. A
doubled interval and a halved ratio save the same 21%. The first adds 400,000 commands to the mean replay, and the second
adds 0.3 GB to every load and 0.8 GB to the disk. 4 s and 1 were chosen for the restart. Their effect on the latency of
commits has not been compared with that of the other rows; `--checkpoint-log-bytes 165000000` gives the 8 s row.

| Workload at 4 s, bytes/command | Log | Lines | Details |
|---|---|---|---|
| Standard | 104 | 254 | 29 |
| `--details 500` | 420 | 208 | 267 |

One `bench checkpoint` of 2 GB on five replicas shared its 32 cores with a load average of 70 to 130. It was invalid, at
127,000 commands/s, so its times say nothing. Its digests and bookings verified, extra memory was 4.6%, and a replica
ended with 1.8 GB of lines and 1.7 GB of details.

## What the tests found

- A manifest with a valid checksum and a wrong image length loaded, since trailing zeros add nothing to a hash. The
  loader now checks the digest too.
- A power loss can keep a commit's rename and undo its deletion of the saved progress. Progress that is not newer than
  the checkpoint is now discarded.
