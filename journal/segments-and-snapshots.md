# Segments and snapshots

## Problem

A snapshot must be the state at one entry while commands keep running, and peak traffic touches nearly every segment
within seconds. Commands with disjoint masks may be inside one segment at the same time, so a segment has no moment of
its own at which it "passes" the snapshot.

## Options

| Option | Why not, or why |
|---|---|
| A marker operation on every segment | 72,000 operations at once, and a copy of every head whether or not it changes |
| Copy each part on its first write | No mask changes, but a reader must combine live and copied parts while other parts are being written |
| Widen the first later command to the whole segment, and let it copy the head | Chosen: one extra conflict per segment and snapshot, and a reader sees either the live segment or one copy |

Only the chosen option was built. A sweep visits every segment and rarely writes, so it copies at its first write
instead of at its start. Details are shared by reference count: appends lie beyond the snapshot's length, and compaction
starts a new generation.

Closing a snapshot takes each segment's monitor once, in a background task, before the dispatcher stops widening masks.
Otherwise a command could write a segment that a slow reader is still copying.

## Layout

Each part is its own block, and grows by an eighth (first from `malloc`; see [execution-cost.md](execution-cost.md)). One block per segment
would save cache misses, but resizing one part would move the others under commands that run at the same time. The
dispatcher keeps its per-segment state in arrays by dense id, so it does not share cache lines with workers.

## Measurements

The real inventory, 72,000 segments, 1.1 to 1.2 GB, on a 32-core machine with a load average of 35 to 48; ten runs in
one JVM.

| Quantity | Result |
|---|---|
| Bytes requested from `malloc` per byte of state, after 4 million commands | 1.14 (the allocator's own overhead is not counted) |
| Installation from the heap on 8 threads, with verification of all details | 0.7 GB/s in the first run; 4.7 to 8.0 GB/s in the others |
| Digest after those commands, one background thread, cached hashes where valid | 265 to 473 ms |

Only the first installation had a cold JVM and memory that was never touched, and that is the case of a restart. The
two causes were not separated.
