# Membership: the model

No product code changes membership yet. `consensus/model/membership.pml` models learners and joint consensus with gaps, skip points, witnesses and old
and empty disks, and `membership-fence.pml` a clone during a change. Run a row below as `consensus/model/check safe|unsafe MEMBERSHIP OPTION...`.
Sets are bit masks of the replicas A to E. The default is ABC to ABD, with one election and two membership entries.

**One configuration of the full rules still has a violation:** see [Open](#open).

## Rules

1. A membership takes effect when appended. Elections, commits, skip points and probes need a majority of each side.
2. The joint entry follows a commit of the term, and an exchange of counters between each learner and all others.
3. The final or aborting entry needs this leader's own skip point at or above the joint entry.
4. A skip point or snapshot carries its membership. It is synced first, and applies until the log holds its entry.
5. A probe response carries the committed membership, which the prober stores in the same way. A copy awaits all voters of both sides.

## Corrections to the first design

- **A replica that is no voter of its own membership must be able to campaign.** A learner with an entry of term 2 refuses a voter with the joint entry
  of term 1, which refuses the other voter. An intact quorum then has no leader. The same holds for a voter whose removal is uncommitted.
- **A copy must also await the voters of a peer's appended membership.** With only the committed one, it completes its probe at the old voters, while
  the original and a new voter form a quorum of the final membership.
- **The table of claims is stored before a log write,** not merely before an acknowledgement. A restart otherwise leaves a new voter without the claim.
- **A lagging disk widens the undecidable case, like a removed one.** After ABC to ABCDE, a voter that missed the change and one hidden rollback are a
  majority of ABC. The new tolerance holds only once every old voter has learned of the change or is erased.
- Within these bounds, safety does not need a learner to be complete before the joint entry. Rule 3 covers it.

## The full rules

Each search was exhaustive, with hash compaction. `FAULT_KINDS` sums 1 (empty), 2 (copy), 4 (recent image) and 8 (aged image); one disk fails.

| Options | States |
|---|---|
| `ELECTIONS=2` | 137,667 |
| `SKIPS=2 FETCHES=1` | 272,427 |
| `SKIPS=2 APPENDS=1 PARTIAL CHANGES=3` | 4,414,173 |
| `OLD=31 NEW=7 ELECTIONS=0 APPENDS=1 SKIPS=2` | 85,864 |
| `OLD=31 NEW=7 APPENDS=1` | 740,351 |
| `NEXT=25 CHANGES=4` | 314,742 |
| `FAULT_KINDS=1 APPENDS=1` | 593,511 |
| `FAULT_KINDS=2 APPENDS=1` | 18,109,208 |
| `FAULT_KINDS=4 APPENDS=1` | 23,697,594 |
| `FAULT_KINDS=8 APPENDS=1` | 2,938,500 |
| `FAULT_KINDS=2 NEW=26 FAULTY=2` | 5,343,284 |
| `FAULT_KINDS=4 NEW=31 FAULTY=2` | 8,864,170 |
| `FENCE` | 963,553 |
| `FENCE NEW=31 ELECTIONS=0` | 4,619,936 |
| `FENCE OLD=31 NEW=7 ELECTIONS=0` | 4,667,422 |

## Weakened rules

| Variant | Counterexample |
|---|---|
| `FINAL_ENTRY_AFTER_COMMIT` | B and C have gaps, and D and E are removed. Only A holds the gap. |
| `SKIP_POINT_BY_OUTGOING_SIDE`, `SKIP_POINT_BY_INCOMING_SIDE` | A majority of the side that remains has gaps. |
| `ABORT_AFTER_COMMIT`, `INHERITED_SKIP_POINT` | A deposed leader computes a point under its final entry, and its successor aborts. |
| `SKIP_WITHOUT_MEMBERSHIP`, `SNAPSHOT_WITHOUT_MEMBERSHIP` | B passes over the joint entry and wins with C, while A commits with D. |
| `PROMOTION_WITHOUT_WITNESSES`, `LEARNER_COUNTER_STANDS_STILL` | An aged image probes only a peer without its counter, and counts. |
| `PROBE_WITHOUT_MEMBERSHIP`, `PROBE_OF_OUTGOING_SIDE` | B elects D, loses that term, probes only old voters, and commits for the deposed A. |
| `COPY_AWAITS_OUTGOING_SIDE` | A copy's vote elects a leader without the answer of the only other holder. |
| `EMPTY_DISK_TRUSTS_SEEDS`, `NO_JOINT_ENTRY`, `ELECTION_BY_*_SIDE`, `COMMIT_BY_INCOMING_SIDE` | A safety assertion of elections or commits fails. |
| `TRUNCATION_KEEPS_MEMBERSHIP`, `LEARNER_ACKNOWLEDGES`, `*_NEVER_CAMPAIGNS`, `LEARNER_IGNORES_VOTE_REQUESTS`, `UNKNOWN_CANDIDATE_IGNORED` | An intact quorum can elect nobody. |
| `FENCE` with `PROBE_OF_COMMITTED_MEMBERSHIP`, `COPY_AWAITS_OUTGOING_SIDE`, `UNKNOWN_CLAIM_DROPPED`, `LEARNER_IGNORES_TABLE`, `LEARNER_ANSWERS_BEFORE_STORE` or `APPEND_BEFORE_STORE` | The original and the clone complete disjoint quorums. |

The variants of rules 3 and 5 first passed: they need `APPENDS=1`. These showed no violation with four replicas, which proves nothing about five: a copy
that keeps its probe when the membership changes, and an `INCARNATION` entry that only the outgoing side acknowledges. `JOINT_DISK_RUNS` breaks only progress.

## Open

`FAULT_KINDS=4 NEW=26 FAULTY=2` (ABC to BDE) fails after 6,029,679 states. B acknowledges the joint entry and is rolled back invisibly. Its peers report only ABC as
committed, so it campaigns under ABC and gets the vote of C. The final entry commits, C is erased, and B ends its grace period without A and wins.

The model evaluates its assumption when the grace period ends, and by then no intact disk has ABC. Either the assumption must last while an erased replica's
vote is in flight, or an unconfirmed candidate must also ask the voters of every appended membership that its probe saw. Neither is checked. `REMOVED_DISK_RUNS`
was run only in this configuration, so its violation is not independent evidence.

Not modelled: unsynced log writes, reads, adopted suffixes, forced votes, tombstones, clocks, and the exchange of counters with a voter that is down.
Not run: two disk faults, `CRASHES`, and skips together with disk faults. Fencing with five replicas and an election did not finish in 60 s.
