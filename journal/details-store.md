# Details in files

## Problem

Details were 60 to 90% of the state. They were kept in memory, once for each departure of a booking, loaded at every
start, and moved by checkpoints to keep their extent chains short. They are immutable, and only booking reads need them.

## Runs, not files, are the sorted unit

The first design had one sorted file for each id range. Two cases broke it on paper. A quiet replica would add a file
every minute, which needs a merge policy of its own. And a transfer receives batches of a few megabytes in any order,
which would be thousands of files, each with a creation and a sync.

So the sorted unit is a run of about 4 MiB with its own sparse index, and runs in any order share 64 MiB files. A flush,
a received batch, a restore and a collection all write runs by the same code. The manifest has 48 bytes for each run,
240 KB at 20 GB, and nothing else is read at a start.

- A run holds every referenced id between its first and its last. "Missing" then means "in no run's range", with no set
  of ids. An urgently fetched id would break this, so it answers its read and is not stored; the bulk fetch brings it again.
- The runs of a damaged file are left out of a reusable base, so a transfer could fetch just their ids. A repair does
  not use that yet: it distrusts the whole checkpoint, as it must after a divergence.
- A buffer is written whole, also when it has ids above the checkpoint's position. The manifest cuts the run's range.

## Files against memory

Four million details of 500 bytes, read at random and checked, through `DetailsStore` alone. These are single runs on a
32-core machine with a load average above 100, so only the ratios are useful. "Memory" is the benchmark's
`NativeDetailsStore`, which has one monitor.

| Store | Append, µs | Read by 1 thread, p50 / p99, µs | Reads/s of 8 threads | Memory for 2 GB |
|---|---|---|---|---|
| Memory | 0.8 | 3.5 / 7 | 155,000 | 2 GB |
| Files, in the page cache | 1.6, with the writes | 8 / 16 | 277,000 to 347,000 | 24 MiB of buffers, 3 MB of indexes |
| Files, not in it | | 157 / 903 | 23,600 | The same |

Files were chosen. Even a cold read is a fraction of the millisecond that a read through the cluster takes, and a start
loads nothing. The cost is the rate of cold reads, and that direct writes leave new details cold. The stores were not
compared in a cluster with booking reads.

Opening a manifest of 5,000 runs, as 20 GB have, took 190 to 230 ms in a new JVM without its AOT cache, against 55 to 70
for an empty store, at a load average of 90. It took 12 to 26 ms once compiled. Looking files up by number instead of by
name changed nothing, and was not kept.

## Dropping young details

Details whose last reference is gone before their buffer is written are skipped. With a checkpoint every 4 s, this alone
lowers the bytes written for each command from 38 to 29 in the standard workload, and from 354 to 267 with
`--details 500`. That gain needs holds that end within seconds, as the benchmark's do.

## Garbage collection

Ids are log positions, so a bitmap of all live ids is unbounded, and a list takes 320 MB for 40 million. Release notices
give each run an estimate of its garbage instead, which selects the files; the mark phase then keeps only ids in those.
Marks never become wrong, since garbage stays garbage, so the copying runs beside later checkpoints and delays none.

A first version let a collection use all free space. Only the next checkpoint frees the old files, and it then had no
room. A test over many disk sizes showed it, and a collection now leaves room for all images.

The purge first compared log positions, to tell which files predate it. A sweep erases without advancing the position, so
an idle replica would have skipped its purge. Files now carry the count of purges at the time when their content was live.

## Disk for 20 GB

Computed from the bounds, for 17 GB of details and 3 GB of images (the proportion of `--details 500` after its preload):
17 GB, up to 5 GB of garbage, 2.5 GB during a collection and 6.5 GB of lines make 31 GB, without the log.
