# Disk quotas

## Problem

All rules for a full disk start from the free space, and `statvfs` omits the quotas of users, groups and btrfs. At the first refusal it is too late: with live data up to the last byte,
the cancellations and the checkpoint that would free space do not fit. [docs/checkpoints.md](../docs/checkpoints.md#quotas) states the rules.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| A setting for the capacity | Helps only an operator who knows of the problem, and goes out of date. |
| Ask `quotactl` and btrfs | Several interfaces, some privileged, and none for a network file system. |
| Take the use at the first refusal as the capacity | Leaves no free byte. |
| The same, with a reserve in a named file | Every copy of the directory would include it. |
| Keep the whole remaining quota allocated, and shrink it on demand | Exact, but starves the user's other programs. |
| The same, with a reserve in an unnamed file, and trial allocations | Chosen. A restart frees the reserve, and finds a near limit when it allocates it again. |

## Details

- **The reserve grows with the directory,** so that the many small replicas of a test or demo allocate little.
- **A limit must be able to end.** Another program can fill a disk for a moment. Where no trial allocation is possible, no limit is kept.
- **A trial allocation can cause a refusal.** An operation that overlapped with one is repeated, and teaches nothing. Another program under the same quota can still see that refusal.

## Results

One replica with a quota of 640 MiB, and purchases with 100 kB of details until they are refused. One run each.

| Disk | Purchases | Cancellations accepted | Sales resume |
|---|---|---|---|
| Emulated quota of a user | 1,826 | All | Yes |
| A real quota of btrfs | 1,870 | All | Yes |
| A disk of that size | 2,923 | All | Yes |

Why a quota holds fewer purchases was not examined.
