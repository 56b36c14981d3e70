# Restart rules

## Problem

Plain Raft trusts its disk. A replica with an old, empty or damaged disk must not help elect a leader that lacks a
committed entry, yet an intact majority must elect one with no operator. The first design (counter, probe, stale flag,
incarnations, release entry) had not been model-checked. [docs/consensus.md](../docs/consensus.md) states the final rules.

## What changed, and why

The first four rows were found by reasoning and then confirmed by the model; the last was found by the model. Each has a
variant in `consensus/model/check` that must fail.

| First design | Counterexample | Final rule | Variant |
|---|---|---|---|
| An unconfirmed replica votes only for a log as recent as those of the peers that answer | It leads a term, is rolled back, and votes for a second leader of that term. Comparing logs does not show a forgotten vote or leadership. | Any refusal blocks an election that needs an unconfirmed vote. The candidate applies this, so no extra messages are needed. | `OPPOSITION_BY_LOG_ONLY` |
| A vote of an earlier incarnation must not complete a quorum (no mechanism) | R votes for C, is rolled back, probes B and acknowledges the old leader. B's delayed vote then elects C without that entry. Needs five replicas. | Restart epochs | `NO_RESTART_EPOCH` |
| Unconfirmed until "caught up with a leader" | R's old acknowledgement of an uncommitted entry is counted after R has caught up to the commit index and voted. Needs five replicas. | Catch up to the leader's *last* index at the time it sees the incarnation | `JOIN_AT_COMMIT_INDEX` |
| A copy is released once all peers have answered | The copy is younger than one counter interval, and the peer that holds the entry fails after answering. A known copy then ends in the undecidable case. | It stays a copy until it has caught up, and its vote needs answers from all replicas | `COPY_VOTES_AFTER_GRACE` |
| (our fix above) | The copy votes and is repaired; then the holder loses its disk and "answers" the same election as a stale replica. | All answers must have an unchanged restart epoch | `COPY_IGNORES_RESTARTS` |

"Never votes in the release entry's term" needed no code: a replica that holds an entry of term T refuses every candidate
of T by the ordinary log comparison.

## Options for erased votes

- **Crash vectors** (each vote carries all known incarnations). Incarnations are random, so a mismatch does not show
  which side is outdated, and a voter cut off from the restarted replica could block elections. Not built.
- **A confirmation round** after the votes. Simple, but adds a round trip to every failover. Not built.
- **Restart epochs**, chosen: the pre-vote is already a first round, so comparing one number between the two rounds is
  free. Cost: only replicas that answered the pre-vote count, so the pre-candidate waits up to 5 ms for more answers, and
  a leadership transfer also uses a pre-vote.

The leader orders incarnations without numbers in the same way: a response from an unknown incarnation is newer only if
it echoes a round that started after the known one was recorded.

## The model

A request and its response are one step, a log is a bit set, and unused replicas are interchangeable. States are stored
with hash compaction.

| Replicas | Elections | Disk faults | Intact restarts | Extra entries | States | Result |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 of any kind | 0 | 2 | 1.9 M | Safe |
| 3 | 2, for one term | 2 of any kind | 1 | 1 | 8.3 M | Safe |
| 5 | 1 | 1 hidden rollback | 0 | 1 | 4.5 M | Safe |
| 5 | 1 | 1 empty disk or copy | 0 | 1 | 3.6 M | Safe |
| 3 | 2 | 2 of any kind | 0 | 2 | 7.6 M | Safe (`--long`) |
| 3 | 3 | 1 of any kind | 1 | 1 | 38.8 M | Safe (`--long`) |
| 5 | 2, for one term | 1 hidden rollback | 0 | 0 | 10.0 M | Safe (`--long`) |
| 5 | 1 | 2 empty disks | 0 | 2 | 17.5 M | Safe (`--long`) |
| 3 | 2 | 2 of any kind | 1 | 2 | over 94 M | Incomplete: no violation within 3.9 GB |
| 5 | 2, for one term | 1 hidden rollback | 0 | 1 | over 94 M | Incomplete: no violation within 3.9 GB |
| 5 | 1 | 2 hidden rollbacks | 0 | 1 | | Incomplete: no violation within 7 minutes |

The bounded set, with its ten failing variants, took 28 s on four cores of a busy machine. Five replicas with two hidden
rollbacks, or with more than one new term, are covered only by the seeded runs: 4,000 seeds of each of the two fault
profiles passed.

Wrong at first: the model's fault budget. It was evaluated when the grace period ended, so a rollback that a witness
exposed *after* the replica had voted no longer counted as hidden, and the model reported false violations. The
assumption now belongs to the probe or election that relies on the hidden rollback.

## Damage found while running

The durable `DAMAGED` state came after the model, in which every loss of data was also a restart. Its longer wait for a
release only removes behaviour. But it is entered without a restart, so the restart epoch stayed the same. Added as fault
kind 8, it gave a violation after 121,000 states: a copy votes and catches up, then the only holder of an entry finds
damage and answers the same election as a stale replica, which refuses nothing. That is `COPY_IGNORES_RESTARTS` again.

In the code the pre-vote's term check, which the model leaves out, appears to exclude that trace; we have no proof. So
becoming stale now changes the epoch, and `DAMAGE_KEEPS_EPOCH` is the variant that must fail. The bounded set is safe
with the new fault kind (1.9 M, 8.5 M and 3.7 M states for rows 1, 2 and 4 above), and so is `--long` (7.8 M, 39.4 M,
10.0 M and 17.5 M states; 146 s on 8 cores). The scripted
test reaches the rule with a copy that has not yet caught up, and loses an entry without the fix.

## Planted bugs

Twelve one-line bugs were planted in the Java code. The seeded runs (200 seeds) caught five: acknowledging unsynced
entries, counting the leader's unsynced entries, a read before the term's first commit, a stale replica's vote, and
ignoring a refusal. Only scripted tests caught five more: an old read round, a stale replica's acknowledgement, an
earlier incarnation's acknowledgement, no restart epoch, and an ignored copy flag. Two survived, and now have tests:
committing an earlier term's entry by counting, and counting a truncated entry's sync for its replacement. Random faults
rarely reach these schedules, so the scripted tests are not redundant.

## A restore in place within one counter interval went unnoticed

`LostDataIT` failed once on real processes: a replica that had been restored by overwriting its files reported an intact
disk and was elected. The copy, the purchase and the kill had all happened within one 200 ms counter interval, so the
copy held the current metadata file. Overwriting it kept inode and birth time, no peer had seen a higher counter, and only
the log was rolled back. The purchase survived that run only because a healed connection had delivered it to another
replica. Earlier runs had passed because a counter write fell into the interval.

A shorter interval narrows the window but cannot close it. The inode's change time does, since no program can set it. A
file cannot contain its own change time, and a second file with that content would make a crash between the two writes
look like a restore, which would block a majority after a power loss. So the time is in the name of an empty file beside
the inode that it belongs to, and a file without a seal is intact. The cost is one creation and one deletion for each
metadata write, under the same directory sync. The test was not changed.

The simulator had not found it because its fault model counted this restore as a block-level rollback, which it injects
only where that is decidable. It now injects it like any other restore.
