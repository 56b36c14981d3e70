# Membership

The voters change online, by joint quorums, with a membership that is stored beside the term and not in the log. The rules are in the
`package-info.java` of `consensus`. `consensus/model/membership.pml` checks them with gaps, skip points, witnesses and old and empty disks, and
`membership-fence.pml` with a clone. Run a row below as `consensus/model/check safe|unsafe MEMBERSHIP OPTION...`. Sets are bit masks of the replicas A to
E. The default is ABC to ABD, with one election.

## First design: membership entries in the log

A membership took effect when appended, skip points and snapshots carried theirs, and a probe's answer carried the *committed* one. It was modelled
and never built. Fifteen configurations passed, and `FAULT_KINDS=4 NEW=26 FAULTY=2` (ABC to BDE) failed after 6,029,679 states: B acknowledges the joint
entry and is rolled back invisibly, its peers report only ABC as committed, and it campaigns under ABC while the change ends. A prober must learn a peer's
*uncommitted* membership, but that can be truncated, so it could not simply be stored.

The design had more costs. The membership had to be recomputed at each truncation, skip, snapshot and adopted suffix, and stored in manifests. Replicas
that were no voters had to campaign, since one of them could have the only log that wins.

## Chosen: a membership beside the term

This is the logless reconfiguration of MongoDB, with joint quorums. A membership is ordered by (term that stamped it, version), so it is never
taken back, only superseded. Every message carries it, and the metadata write that already precedes messages makes it durable. The failing configuration
passes, because every answer to a probe now carries the newest membership. No log entry, manifest, skip point or backup changed, and only voters campaign.

- **Leaving a membership needs a skip point, not a commit.** With a commit, the remaining voters can all have gaps.
- **No abort.** Going back from a joint membership needs the same joint quorum as going on. A change can be cancelled while its replicas learn.
- **A stable membership is stamped lazily,** so an ordinary election has no further metadata write. A Raft message grows by 2 bytes, or by about 25 after a change.
- **Tombstones come only from an established membership.** A first version derived them from the highest id of any membership. A request that a deposed
  leader had stored alone could then have removed, much later, replicas that another request had made voters. They are the highest generation in
  `MemberTable`, so they spread and refuse like a replacement.
- **A change appends a `TIME` entry.** `salvage` takes a `MEMBERSHIP` entry for the first of its term.
- **Addresses are not in the membership.** A new replica dials its seeds, and the table of machines spreads its address.
- **The old voters' clocks decide log time during the joint phase.** Either side's median is right if only a minority of it is wrong, so one suffices.
  To keep new machines with wrong clocks from stepping time at the end, the change waits while most are ahead.
- **A majority of the new voters must be complete again in the joint phase.** The change feed lets a replica store a checkpoint whose events are only on a
  majority, which before that phase is one of the old voters.
- **Clients refuse a replica that knows fewer ended changes.** The version would not do: an isolated leader can raise it alone.
- **Ids stay one byte,** up to 254, which kept every wire format. `replace` moves a machine without a new id.
- **`force-vote` changes no membership.** It needs `--voters`, and refuses a disk that has others. An installed list would have had no safe place in the
  order of memberships. No new history id is started.
- **A single replica cannot grow.** Any old image of its disk would be a quorum by itself.

## The full rules

Each search was exhaustive, with hash compaction. `FAULT_KINDS` sums 1 (empty), 2 (copy), 4 (recent image) and 8 (aged image); one disk fails.

| Options | States |
|---|---|
| `GOSSIP ELECTIONS=2` | 824,240 |
| `SKIPS=2 FETCHES=1`; `SKIPS=2 APPENDS=1 PARTIAL` | 189,300; 1,551,702 |
| `OLD=31 NEW=7` with `ELECTIONS=0 APPENDS=1 SKIPS=2`; with `APPENDS=1`; with `FAULT_KINDS=4 FAULTY=2` | 27,386; 714,663; 17,879,387 |
| `NEXT=25` | 212,041 |
| `APPENDS=1` with `FAULT_KINDS=1`; `FAULT_KINDS=8` | 476,842; 2,877,799 |
| `APPENDS=1 FAULT_KINDS=2` with `FAULTY=1`; `FAULTY=2` | 4,608,077; 3,690,039 |
| `APPENDS=1 FAULT_KINDS=4` with `FAULTY=1`; `FAULTY=2`; `FAULTY=2 GOSSIP`; `FAULTY=2 FETCHES=1 CANDIDATES=6` | 5,225,588; 4,591,113; 17,195,429; 11,613,561 |
| `APPENDS=1 FAULT_KINDS=6` with `FAULTY=4`; `FAULTY=8` | 7,967,402; 10,720,813 |
| `FAULT_KINDS=4 NEW=26` with `FAULTY=1`; `FAULTY=2`; `FAULTY=8` | 6,294,967; 7,436,770; 8,540,493 |
| `FAULT_KINDS=2 NEW=26 FAULTY=2`; `FAULT_KINDS=4 NEW=31 FAULTY=2`; `FAULT_KINDS=8 NEW=28 FAULTY=12` | 4,755,764; 8,215,918; 2,601,276 |
| `FAULT_KINDS=5 SKIPS=1 ELECTIONS=0 APPENDS=1 FETCHES=1` | 2,866,567 |
| `FAULT_KINDS=1 CRASHES=1 APPENDS=1 FAULTY=2` | 31,911,345 |
| `ELECTIONS=2 FAULTY=2 CANDIDATES=10` with `FAULT_KINDS=4`; `FAULT_KINDS=2`; `FAULT_KINDS=1 APPENDS=1` | 8,151,603; 8,299,643; 1,841,032 |
| `FENCE`, for each `CLONED`; `FENCE NEW=31 ELECTIONS=0`; `FENCE OLD=31 NEW=7 ELECTIONS=0` | 734,089 to 738,950; 3,274,457; 3,322,097 |

The rows with one election ran before the assumption below was tightened, which only removes runs. With free gossip and any faulty replica,
`FAULT_KINDS=2` and `4` exhausted the memory at 111 million states, without a violation. So by default a membership is announced only just before a campaign.

## The undecidable case grows

An invisible rollback is safe only if a majority of undamaged replicas answers its probe. After a change that must also hold for the former voters while
a disk that missed the change still runs: `REMOVED_DISK_RUNS` and `LAGGING_DISK_RUNS` fail. Hence the manual's rule to erase removed disks.

The model first evaluated this when the grace period ends. Two elections found a run (`FAULT_KINDS=4 ELECTIONS=2 FAULTY=2 CANDIDATES=10 ANSWER_TIME_IGNORED`)
in which A misses the whole change, answers the rolled-back B, and learns of the change just before that moment. It is the same case, so the assumption now also
covers the membership that an answer had. The code is stricter than the model here: a voter that stays must have consented, so it knows the learners, and a new voter
sends its membership at each connection.

## Weakened rules

| Variant | Counterexample |
|---|---|
| `ESTABLISHED_BY_COMMIT`, `SKIP_POINT_BY_OUTGOING_SIDE` | B and C have gaps, and D and E are removed. Only A holds the gap. |
| `CHANGE_WITHOUT_STAMP` (`OLD=31 NEW=7 SKIPS=2 APPENDS=1`) | A new leader leaves a joint membership that nobody established. |
| `APPEND_WITHOUT_MEMBERSHIP`, `VOTE_WITHOUT_MEMBERSHIP` (`FETCHES=1`) | A replica with a recent log and an old membership wins among the old voters. |
| `ORDER_BY_STAGE` | A stamp does not spread, so a quorum lacks the established membership. |
| `PROMOTION_WITHOUT_WITNESSES`, `LEARNER_COUNTER_STANDS_STILL` | An aged image probes only a peer without its counter, and counts. |
| `PROBE_WITHOUT_MEMBERSHIP`, `COPY_AWAITS_OUTGOING_SIDE` | A copy counts without the answer of a new voter. |
| `EMPTY_DISK_TRUSTS_SEEDS`, `NO_JOINT_STAGE`, `ELECTION_BY_*_SIDE`, `COMMIT_BY_INCOMING_SIDE`, `LEARNER_ACKNOWLEDGES` | A safety assertion of elections or commits fails. |
| `FENCE` with `PROBE_WITHOUT_MEMBERSHIP`, `COPY_AWAITS_OUTGOING_SIDE`, `UNKNOWN_CLAIM_DROPPED`, `LEARNER_IGNORES_TABLE`, `LEARNER_ANSWERS_BEFORE_STORE` or `MEMBERSHIP_BEFORE_STORE` | The original and the clone complete disjoint quorums. |

The first design's variants of aborts, truncation, skips and snapshots without a membership, and campaigns of non-voters have no counterpart. A skip point by the
incoming side alone showed no violation without aborts. Nor did a probe of the outgoing side alone, with four replicas and the tightened assumption; with five it
did not finish. Both variants were dropped, and the code keeps the stricter rules.

Not modelled: unsynced log writes, reads, adopted suffixes, forced votes, tombstones, clocks, cancelled changes and two disk faults. The seeded runs of
`MembershipTests` and the simulator cover all but forced votes.
