# Merging the remaining disks offline

## Problem

After the loss of a majority of the disks, the running protocol had to combine damaged logs. A `Log` has one readable range, so two logs
that covered each other's damage could not be merged, and uncommitted entries after a damaged one were dropped. `--discard-gap` destroyed
data at each attempt, and its procedure had seven steps, one of which asked the operator to compute chains of indexes.

## Options

| Option | Outcome |
|---|---|
| Several readable ranges in `Log`, pulled by peers | Not built: every rule of elections and skips assumes one range. |
| Repair the directories in place | Rejected: a wrong attempt again loses data, and the lost disks are not fenced. |
| Only read, and write a backup | Chosen. Attempts are free, and the restored cluster's new id fences the old disks. The price is new certificates and tokens, so `force-vote` stays for intact logs. |

## Which entries belong together

An index and a term identify an entry with all its predecessors, and one term's entries form a chain. So a history is just the last
index of each term (`LogHistory`). It starts from what any disk records as committed, adds the most recent entry that does not contradict that,
and is closed under three rules:

1. Earlier entries of the same term.
2. Earlier entries of the same fragment: files that continue each other by intact headers. A reset or a lost header ends a fragment, since the
   older files may hold a deposed leader's entries.
3. A `MEMBERSHIP` entry is the first of its term. If the history has the term before that, this term reaches up to it. **A change of
   membership within a term must use another entry type, or this rule must go.**

Commit records outrank the highest term: a follower that is catching up can record an entry of term 2 as committed while a deposed leader holds
one of term 3 at that index.

An entry that no rule proves is never used to bridge a hole. The commands after it would run on another state, and get other seats than those
that were acknowledged.

## State

Each image comes from any checkpoint at the same index with the same digest, and each record of details from any checkpoint at all. If none has
it, the log may: the id is the command's position, and the details end its envelope. Otherwise the booking is reported and its details are erased by
an ordinary command. Zeros would have been served as if they were the passenger's.

## Wrong guesses

The random test compares with an independent parser of batches and with the simulator's oracle.

| Failures | Cause | Change |
|---|---|---|
| 3 of 400 seeds, then 8 of 1,200 | First guess: unproven entries before a hole. Replaying them as an uncommitted tail fixed some. The rest were truncated files, whose size `LogFile` rounds down to a block, which hid up to seven intact sectors. | Both |
| 1 of 1,200 | A replica had diverged without knowing it, and unequal digests were refused. | The digest with more copies than all others wins; without one, the log is replayed. |
| 23 of 400 | The backup's frames followed the runs of the first argument. | Frames are filled, so the file is the same in any order. |

## Limits

- A batch is lost whole, although only one of its sectors may be damaged.
- Details files without a manifest, and an unfinished transfer, are not read: they may be of an abandoned history.
- A log that has lost its last files, and now ends before another, cannot be told from one that lagged. That only gives a warning, like a lost disk.
