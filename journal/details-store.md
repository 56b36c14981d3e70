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
