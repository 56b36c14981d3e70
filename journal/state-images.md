# The state as 256 deterministic images

## Problem

Release 0.1.2 kept a departure as up to 41 resizable parts, and a snapshot copied a whole departure at its first later command. A
command cost 2.7 µs, a checkpoint wrote nearly all 800 MB of mutable state, and a rejoin hashed 12 million records on both sides to
find what differed. A prototype had shown 0.7 µs with fixed slots, and that only 308 MB of 64-byte lines change in two minutes. It
left open how those lines are named on another replica, how snapshots are read concurrently, and how details are collected.

## Decision

The requests of one partition run in log order. If its allocator lives in the same bytes and is deterministic, the partition's memory
is identical on every replica. A line then has one number everywhere, and checkpoints, digests and transfers need to know nothing else:
no serialization, no parsing and no objects for each departure. These options were compared on paper, and only the chosen ones built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit of identical bytes | A partition | A departure: stored results are cheap only in chunks that many departures share, and a million departures exhausted the Java heap. |
| Address of a byte | One contiguous block, which reserves 128 MiB of addresses once it is large | A page table: the seat matrix and the definition would have to span pages. |
| Snapshot | An undo log of lines; readers copy without a lock and then apply it | Copying the changed lines at the marker: a source would copy 380 MB for each transfer. Copying partitions at different indexes: a command on two of them cannot be replayed on one. |
| What changed | A dirty bit, folded at each snapshot into a stamp with 32 bits of the log index | Stamps on the command's path: four more cache misses. A bitmap for each checkpoint: needs thinning, and a table from epochs to indexes. A stamp that wraps can only add a line to a transfer. |
| Digest | A sum of line hashes: a first write subtracts, and the snapshot adds | Hashing every image at each checkpoint: 700 MB every few seconds. Whole images are still hashed whenever they are loaded or written. |
| Id of details | The log position of their command | An offset in a store: collection would renumber them, so old details would look new. |
| Liveness of details | Listed from the images | Reference counts: retiring one departure of a booking declares only that departure. |
| Which details move | The receiver lists the ids above its checkpoint, and asks for those | The source filters: each source would scan all images, and an interrupted transfer could not say what it has. |
| Indexes | Derived, with a key for each process | In the image: twice the dirty lines, and a hash that clients could attack. |

The price is that conflicts are by partition, so a slow command holds up 1/256 of the departures, and that bytes depend on history: a
state converted from 0.1 has to be rebuilt canonically ([migration](migration.md)). Free blocks are reused only within their partition.

## What went wrong

- The first digest did not cover the content of details, since they are outside the images. The simulator's injected divergence
  showed it. Each command now adds the checksum of its details to a sum in the image.
- The first transfer waited for two equal digests before it fetched anything. With one reachable peer that added 400 ms, and it moved
  the moment at which a single digest is trusted before the transfer instead of after it. It now fetches meanwhile.
- A list of the images' hashes in every lease renewal filled a slow simulated link. It is sent until the receiver has it.
- An undo log allocated 16 KB for its first line. With a small limit on retained bytes, a few changed partitions ended every lease, and
  the transfer restarted forever in 16 of 10,000 simulated seeds. Fetching in the order of the partitions was a wrong guess: 10 of them
  still failed. Releasing every finished partition, instead of those below the first unfinished one, fixed 11 by itself, and a first
  block of 14 lines fixed all 16 by itself. Both are kept. A transfer still cannot finish if every attempt exceeds the limit.
