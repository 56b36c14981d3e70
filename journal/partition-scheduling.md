# Scheduling over partitions

## Problem

With 256 images, the conflict unit is the partition. A prototype that gave partitions to workers and ran them in steps
between barriers suggested early scheduling. The goals were a dispatcher under 80 ns per command, 5.3 million commands/s
on 8 workers, and no drop from 8 to 24.

## Options

- **Early.** Partitions belong to workers, balanced by load. A command gets the first step at which no other worker has
  one of its partitions, and what one worker does in one step is a group. Groups depend on each other instead of meeting
  at barriers, and idle workers steal them. It is in commit 9120047, beside the first port of chain.
- **Chain.** Each access is linked to the next on its partition, and a worker follows the links.

## Measurements

A quiet virtual machine with 32 cores; the inventory with 72,000 departures and 200,000 preloaded bookings; entries of 512;
details discarded; three slices of 700,000 commands, each on every engine in turn, with all results compared. The range is
over the slices. CPU time includes spinning. Machines differed by up to 30% between rows.

| Million commands/s (workers' µs per command), 8 workers | Sequential | Early | Early, 8 times the spinning, 4 times the round | Chain |
|---|---|---|---|---|
| Zipf 0.99 | 0.44-0.60 (1.7) | 1.01-1.06 (4.4) | 1.18-1.39 (5.5) | 1.22-1.26 (3.5) |
| Uniform | 0.48-0.59 (1.8) | 1.04-1.17 (4.4) | 1.18-1.49 (4.9) | 1.61-2.13 (3.3) |
| One train gets 50% | 0.35-0.55 (1.9) | 0.76-0.82 (4.8) | 0.97-0.99 (6.5) | 1.06-1.21 (3.4) |
| 50% multi-train | 0.34-0.40 (2.7) | 0.48-0.54 (8.8) | 0.96-1.00 (7.8) | 0.47-0.59 (4.4) |
| Zipf, entries of 40 (four slices of a million) | 0.34-0.51 | 1.06-1.28 | 1.09-1.64 | 1.35-1.53 |
| The same, one worker paused for 3 ms of each 30 | | 0.85-0.99 | 0.92-1.36 | 1.30-1.51 |
| Dispatcher, Zipf, ns per command | 16 | 78 | 68 | 53 |

Paced at 200,000/s in entries of 64, all used one worker and 3.6 to 3.8 µs per command, with a median latency of 0.33 to
0.41 ms and a p99 between 0.6 and 21 ms that did not separate early from chain. A snapshot of 300,000 commands' writes was
ready after 8 to 20 ms when all workers captured, and after 40 to 60 ms on one, so captures get every worker.

**Chain won**, except on multi-train traffic against early with more spinning; chain with more spinning was not run there.

| Change, by itself, Zipf | Before | After |
|---|---|---|
| Chain: 4,000 polls before sleeping, not 500 | 1.22-1.26 | 1.59-1.94 |
| Chain: groups of 64, not 32 | 1.22-1.26 | 1.01-1.29 |
| Chain: groups of 16 (the last two of three slices) | 1.46, 1.25 | 1.69, 1.90 |
| Chain: groups of 8 | 1.46, 1.25 | 2.02, 2.41 |
| Chain: ready successors go to idle workers at once | 1.46, 1.25 | 1.88, 2.22 |
| Chain: that with groups of 16 (kept) | 1.46, 1.25 | 1.88, 2.62 |
| Chain: never mixing continued chains with new work | 1.46, 1.25 | 1.33, 1.67 |
| Early: groups of 16, or of 128, not 48 | 1.18-1.39 | 1.53-1.76; 1.08-1.21 |

Packing an access's record into two adjacent words was not measured by itself.

## Wrong guesses

- **That cache affinity would decide.** Every change that shortened the time from one command of the busiest partition to
  its next helped, in both schedulers. About one in ten of them waits for another partition, and each such wait cost a
  whole group. That also explains why 24 workers were no faster than 8.
- **That sweeps stalled the workers.** One takes about 0.1 ms, and leaving them out changed nothing.
- **That the dispatcher waits for the payload.** It did on a loaded machine, but loading it ahead gained nothing on a
  quiet one.

## Result

`cinnabar bench execution --state 300MB --commands 700000 --workers 8,24`, million commands/s. The first two rows were
alternated on one machine. The last is from another, whose host withheld more CPU time.

| Version | Sequential | 8 workers | 24 workers |
|---|---|---|---|
| 0.1.2 | 0.37, 0.54, 0.48 | 2.08, 2.34, 2.24 | 2.03, 2.30, 2.20 |
| Chain with groups of 32 | 0.57, 0.54, 0.55 | 1.78, 1.66, 1.82 | 1.62, 1.54, 1.74 |
| Chain as kept | 0.41, 0.41 | 2.41, 2.64 | 1.77, 1.83 |

The dispatcher's goal is met, and the other two are missed. Eight workers are about 6 times as fast as one, so the rate
now follows the 1.8 to 2.4 µs of a command. The drop at 24 workers is probably idle workers that contend for the one
queue; that is untested. In the run that compared group lengths, the first slice ran at 0.7 to 1.0 million/s on every
engine, for an unknown reason; images that outgrow their small block are a candidate.
