# A full disk costs time, not a process

## Problem

A log or metadata write that found the disk full stopped the process. A full disk also refused cancellations, and its
next checkpoint came only after 60 s, because markers follow the growth of the log. So sales stayed stopped.

## Design

| Choice | Reason |
|---|---|
| The log keeps three spare files: the next, a reserve, and one that it truncates for metadata writes | No new kind of file. Ballast files and `fallocate` were considered, and not built. |
| The log stops growing at 128 MiB plus the images, and then waits | The checkpoint that frees it must still fit. |
| A queued skip drops the appends that wait before it | They would otherwise block the operation that frees their space. |
| Commands are delayed to the usable space of the best majority divided by 8 s | A full minority must not stop the others. |
| A nearly full replica stores checkpoints without a marker | Only a checkpoint frees log and starts a collection. |
| The copying allowed for a freed byte rises from 4 to 64 as the headroom ends | With a fixed limit, scattered cancellations never resumed sales. |
| A free inode counts as 32 MiB | One measure covers both shortages. |

## Runs

`bench rejoin --replicas 3 --workers 2 --details 500`, on 8 cores of a busy machine, one run each.

| Flags | Before | After |
|---|---|---|
| `--state 1200MB --rate 60k --disk-size 2200MB` | Sales stopped, and the run timed out | Not run |
| `--state 800MB --rate 100k --disk-size 2400MB --disk intact,empty` | First rejoin in 3 s; the run timed out in the second outage | Verified; rejoins in 20 and 9 s; 72,904 commands/s in the slower cycle; 1,677 bytes written for a command |

No replica exited in either earlier run, so they reproduce the stop of sales only. The first rejoin became slower: its
receiver was full and its log waited for about 3 s. Short refusals still occur.

A repeat on a far busier machine ended both rejoins too, in 23 and 12 s by the replica's own record. In the first, the details took 12 s for 0.4 GB, against 6 s for 0.9 GB on the
empty disk, and the receiver's disk became full. That fits [the cause found at full size](large-state.md#why-a-rejoin-is-slower-on-a-small-disk): the receiver collects before it fetches.

`verify faults --replicas 3 --seconds 300 --rate 1000 --disk-size 1500MB --seed 1` passed, with 8 faults that filled disks and 11 rejoins.
