# Sending only the records that changed

## Problem

Almost every departure receives a command between two checkpoints, so a transfer moved every head: 850 of the 1,510 MB
after the standard outage, and 1,080 MB after an outage of 3 s. Between machines a byte costs link time, and about 6
processor-seconds per GB on the receiver. Yet a quiet departure keeps most of its bookings for minutes.

Figures are from five 8-core machines with TLS at 200,000 commands/s (`rejoin-network.md`). Each is one run.

## Options

| Option | Result |
|---|---|
| Compress heads | Measured on stored heads with the command-line tools: zstd level 1 leaves 63% and compresses 155 MB/s on one of these cores; LZ4 leaves 77%. Details are random and stay at 100%. Saving 300 MB would cost the sources 5 processor-seconds. Not built. |
| Send only the changed parts | On paper: 14 commands reach the median departure between checkpoints, which touches all four booking parts. |
| Leave out expired results | They are part of the hashed bytes until a sweep removes them, so the receiver could not verify the head. |
| Content-defined chunks | On paper: records are 42 bytes, so a removed record spoils two or three chunks, and both sides need a hash table. |
| **A hash of each record** | Built. A table keeps its order of insertion, so one pass with a look-ahead of 24 finds the survivors. |
| The same for compacted details | Not built. It needs a second request and scattered reads of the old details, and the disk serves 11,000 reads/s. |

The receiver sends 24 bits for each record. A false match yields a head with the wrong hash, and that segment is asked for
again in full, so neither the piece hash nor the guess of record boundaries has to be right.

| State bytes received | Whole heads | Deltas |
|---|---|---|
| Outage of 120 s | 1,510 MB | 1,118 MB (with heads 9% smaller, from the new table format) |
| Outage of 3 s, about 5 million commands since the checkpoint | 1,077 MB | 435 to 545 MB |
| The same after 10 minutes of load | | 785 to 830 MB |

The last row is probably compaction: once garbage has built up, more details change their generation and move whole.

## What failed

- **The first version was slower than whole heads**: 6.6 s for 370 MB, against 5.0 s for 1,077 MB. Segments were asked for
  in the order of demand, so each base head was a read of its own, and this disk serves its requests one at a time.
  Batches now take consecutive keys, and one in 32 follows the demands.
- **Demand order also scattered the checkpoint.** After a transfer to an empty disk, the next start loaded the details at
  280 MB/s instead of about 400. Demands are now served in rounds, each sorted by key.
- **Hashing 12 million records ran in profiled code.** The background threads used 2.8 to 5.5 cores for 60 to 100 MB/s,
  half of it in `BaseHead`, while the methods waited in the compiler's queue. With one short loop, and `DeltaWarmUp` to get
  it compiled before the queue fills, they use 1.1 to 1.6 cores. The two changes were measured together.
- **Wrong guess: too few batches were being prepared.** With 24 instead of 8 the rate stayed at 140 MB/s. The link had
  become slower; see `rejoin-network.md`.

## When a delta does not pay

On one 32-core machine the replicas share a disk, and the base heads are another 750 MB to read from it. With an intact
disk and 5 million commands missed, the replica served after 3.14 to 3.38 s with deltas (4 runs), and after 2.23 to 2.72 s
with whole heads (9 runs, and two outliers of 4.1 and 6.5 s). So replicas on one machine use deltas only after a short
outage, where the point is not to move the state. Elsewhere a batch goes without them while the receiver, not the
network, is the bottleneck. That second rule was not measured by itself; with it, short outages on separate machines
received 895 to 1,043 MB, on a state that had been under load for 3 to 6 minutes.

On a link of 140 MB/s, two consecutive 3 s outages ended after 8.3 s with deltas (668 MB) and 12.6 s without (1,145 MB).
