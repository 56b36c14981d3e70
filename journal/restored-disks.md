# Restored and re-owned disks

## Problem

The evidence of a restore was one file's inode, birth time and change time. It missed a copy taken between that file's rename and
its seal, and an `rsync` that skipped the file. It also took every `chown` for a restore, so Kubernetes' `fsGroup` stopped sales.
[docs/storage.md](../docs/storage.md#copies-and-rollbacks) states the rules that replace it.

## Options

| Option | Result |
|---|---|
| An unsealed file is intact within 5 s of its birth | The former rule. `LostDataIT` restores after 0.35 s. |
| An unsealed file is a copy | An ordinary crash would make a replica wait for all peers. Kept only for the file of 0.2.0. |
| A new name for each generation | Chosen. The predecessor stays until the seal is durable, so an unsealed file has one meaning. |
| Check the inodes of the log files | Misses `rsync --inplace`. Not built. |
| Seal the modification time | Misses a restore that preserves it. Not built. |
| Overwrite preallocated files | Would work on a full disk, but the new inode is the evidence. Not built. |
| A mapped record in a tmpfs | Chosen. Three stores for each sync of the log, and no system call. |
| Every start is a copy | The setting `assume-rollback`; see below. |

## Details that the first design lacked

- **A restore that deletes nothing** no longer overwrites the current metadata, whose name is new. So any generation with a foreign inode makes the directory a copy.
- **A proof must end.** A final generation, or a record on a machine that the volume has left, would vouch for a log that has grown
  since. Each start therefore writes a generation before it acknowledges, and the record counts only for its own generation.
- **A kill between the seal and the record** would lose the proof, so the record also names the pending generation.
- **The last entry is not monotonic.** A truncation can lower its index and its term. The record is lowered before such a write, and terms are compared for equality.
- **A record on a disk** could be outdated after a power loss, and then prove too much. Only a tmpfs is accepted.
- **The record's name includes the path.** Otherwise a clone on the same machine would share it. A start [also reads the records of other paths](bugs/core2-deleted-sync-record-hides-rollback.md).
- **`force-vote` may run in another container,** so it marks the metadata instead of erasing the record.

## `assume-rollback`

`STRICT` in `restart.pml` makes every restart a copy, and is checked with `UNDECIDABLE_CASE`, which drops the model's only assumption.
We expected it to pass, but it failed after 374,000 states, with [a bug of the default setting too](bugs/probing-copy-answers.md). With that fix:

| Replicas | Elections | Disk faults | Intact restarts | States | Result |
|---|---|---|---|---|---|
| 3 | 2, for one term | 1 of any kind | 1 | 1.5 M | Safe |
| 3 | 1 | 1 of any kind | 2 | 4.1 M | Safe |
| 3 | 2 | 1 hidden rollback | 1 | 3.9 M | Safe |
| 3 | 2, for one term | 2 of any kind | 1 | 5.2 M | Safe |
| 5 | 1 | 1 hidden rollback | 0 | 3.1 M | Safe |

It is off for two costs. After a power loss that destroys one machine, no sale happens without an operator. And while any replica
is down, a restarted one votes only after its whole rejoin.
