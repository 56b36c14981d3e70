# The skip point

## Problem

A restarted replica counted toward the majority only after it had stored the whole state: 10 to 33 s on separate
machines, and more with a larger state. An intact disk has lost nothing that it promised, so that wait protects nothing,
provided that the entries it skips are safe without it. [An earlier attempt](rejoin-large-state.md) let a replica skip to
any committed index, and was rejected: three skips could leave one copy of the state.
[docs/consensus.md](../docs/consensus.md#the-skip-point) states the rule that was built.

Why it holds: take the highest skip point. A majority acknowledged it without a gap. None of them skips again, since a
log that holds the point is kept and there is no higher point. One that loses data is confirmed only when it has no gap
and has caught up, so it holds the point again.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which entries can be points | Any committed entry that a gap-free majority has acknowledged; only those of the leader's term | The leader's term. It is the commit rule with a smaller set, so "committed" needs no second check. The first entry of a term travels with the older ones, so nothing is lost. |
| Which points a replica remembers | Every one it hears of; only those in its own log | Its own log. After a forced vote, a leader could otherwise spread a point from the history that was given up. |
| Who decides to skip | Raft, at once; the replica | The replica. A short missed log is cheaper to pull, and a skip discards the local log that a replay would use. |
| May a stale replica skip | No, as first designed; yes | Yes. It counts nowhere until its gap closes, and it then receives the live log once instead of twice. A copy that no peer contradicts votes, so it may not. |
| Skip before the probe ends | Wait up to 200 ms; do not wait | Do not wait. The leader's heartbeat usually arrives before its answer to the probe, so a rolled-back disk skips too, and turns stale with its gap. |
| Where the marker lives | The metadata file; the log file's header | The header. One sector write both resets the log and marks the gap, so no order of two syncs can go wrong. |

**The marker is erased when the gap closes.** Our first plan left it in the reset file, to be ignored once the checkpoint
had passed it. A directory without a checkpoint is valid, and its loss shows only because the log then starts too late.
With an old marker, that damage would have looked like an intact replica with a gap.

**A lost majority needs one more tool.** Before, any remaining disk held a consistent prefix. Now the remaining replicas
may all have gaps. Their logs win the election, and nobody can supply the state. `force-vote --discard-gap` returns such
a replica to its checkpoint.

## The model

`consensus/model` gained gaps, snapshots, pulled entries, unsynced log writes, partial replication and one read, all
combined with the restart rules. Beside the invariant, every state with a gap is checked for progress: all replicas lose
power, any intact majority returns knowing no commit beyond its own gaps, and its leader must reach every survivor and
leave one without a gap. All rows are safe.

| Replicas | Elections | Extra entries | Skips | Fetches | Disk faults | Also | States | Set |
|---|---|---|---|---|---|---|---|---|
| 3 | 1 | 2 | 2 | 1 | 1 of any kind | | 2.4 M | default |
| 3 | 1 | 2 | 2 | 1 | 0 | A stalled disk, a crash | 3.1 M | default |
| 3 | 1 | 1 | 1 | 0 | 1 of any kind | A read | 1.3 M | default |
| 3 | 3 | 1 | 1 | 0 | 0 | Partial replication | 0.1 M | default |
| 5 | 1 | 1 | 2 | 0 | 0 | | 0.1 M | default |
| 5 | 0 | 2 | 3 | 1 | 1 empty disk | | 0.3 M | default |
| 5 | 0 | 1 | 3 | 1 | 1 hidden rollback | | 0.2 M | default |
| 3 | 2 | 1 | 2 | 1 | 1 of any kind | | 6.1 M | `--long` |
| 3 | 1 | 1 | 1 | 0 | 1 copy | A stalled disk, a crash | 8.8 M | `--long` |
| 5 | 0 | 2 | 3 | 1 | 1 of any kind | | 12.9 M | `--long` |
| 3 | 2 | 2 | 2 | 1 | 1 of any kind | | 46.8 M | run once |
| 3 | 1 | 1 | 2 | 1 | 2 of any kind | | 1.1 M | run once |
| 3 | 1 | 1 | 1 | 0 | 1 hidden rollback | A stalled disk, a crash | 12.7 M | run once |
| 5 | 2 | 1 | 2 | 0 | 0 | | 6.7 M | run once |
| 5 | 0 | 2 | 2 | 1 | 2 empty disks | | 2.7 M | run once |
| 5 | 1 | 1 | 2 | 1 | 1 empty disk | | 9.6 M | run once |
| 5 | 1 | 1 | 1 | 0 | 1 hidden rollback | | 34.9 M | run once |

The default set, with the restart rules and all 21 weakened variants, takes 73 s on four cores of a busy machine. Five
replicas with two elections and a disk fault are covered only by the seeded runs and the simulator.

The first nine variants run without the invariant, so each ends in a lost entry or a majority that cannot recover.

| Variant | Counterexample |
|---|---|
| `GAPS_ATTEST` | Two replicas skip. One of them helps to set a higher point, and a majority is left in which nobody has that prefix. |
| `LEADER_WITH_GAP_ATTESTS` | A leader with a gap and one follower set a point. The other follower skips, and one copy of the state remains of three. |
| `SKIP_POINT_NOT_COMMITTED` | Raft's figure 8: an entry of term 1 becomes a point in term 3, and the leader of term 4 lacks it. |
| `NO_GAP_MARKER` | A replica skips, acknowledges, restarts at its checkpoint, and elects a leader without that entry. |
| `ACKNOWLEDGE_BEFORE_MARKER` | The same, with a power loss before the marker's sync. |
| `SKIP_POINT_NOT_SPREAD` | A follower holds the point and a conflicting entry above it, and resumes below the leader's gap. |
| `SKIP_DISCARDS_HELD_POINT` | A member of the point's majority skips to it. |
| `CONFIRMED_WITH_GAP`, `LEADER_CONFIRMED_WITH_GAP` | A member of that majority is rolled back, skips, and counts as recovered, by catching up or by an election. |
| `LEADER_CONFIRMED_BEFORE_SYNC` | A restored copy receives its lost entries again and is elected before it has synced them. It counts as recovered without holding them. |
| `ANY_REPLICA_CONFIRMS_READS` | An emptied replica confirms the read of a deposed leader. |

`LEADER_CONFIRMED_BEFORE_SYNC` was the behaviour of 0.1.x. We noticed it while adding unsynced writes to the model. A
leader is now confirmed once it has synced the log that elected it.

### What failed

- **Every write unsynced.** With each log write and its sync as two steps, three replicas and one election did not finish
  in 400 s. Bounding the number of disk stalls, as crashes are bounded, finishes in 24 to 70 s.
- **A false violation after 19.9 M states** (3 replicas, 2 elections, 2 extra entries, 2 skips). The model asserted that no
  leader of a follower's term contradicts its gap. A restore can combine an old term with a newer log, and a deposed leader
  then does. The code already ignored such a leader, as it does for checkpoints; now the model does too, and those
  bounds are safe.

## Planted bugs

Each bug is one changed line. The module's seeded runs have 200 seeds with skips. The simulator ran 2,000 seeds, and
stops at 100 failures.

| Rule | Bug | Scripted tests | Seeded runs | Simulator, failed seeds |
|---|---|---|---|---|
| 1 | Followers with a gap count for the point | caught | caught | 66 |
| 1 | A leader with a gap counts itself | caught | caught | 7 |
| 1 | The leader counts its unsynced entries | missed | caught | 101 of 232 |
| 1 | An entry of an earlier term becomes a point | caught | caught | 0 |
| 2 | A restarted leader does not offer its own gap | caught | caught | 0 |
| 3 | A follower does not commit through a point that it holds | caught | caught | 0 |
| 3 | A follower that holds the point skips | caught | caught | 4 |
| 3 | It acknowledges before the marker is synced | caught | caught | 0 |
| 3 | The reset has no marker | caught | caught | 104 of 501 |
| 3 | A new log file does not inherit the marker | caught | caught (the log's) | 85 |
| 3 | A copy, or a replica that awaits a repair, skips | caught | caught | 0 |
| 4 | A replica with a gap serves its state | not run | not run | 0 |
| 5 | Any checkpoint closes the gap | caught | caught | 100 of 585 |
| 5 | A follower is released with a gap | caught | caught | 0 |
| 5 | A leader is released with a gap | caught | missed | 0 |
| 5 | A leader is released before its sync | caught | missed | 0 |

- The seeded runs first missed four more: the earlier term, the leader's own gap, the early close and the released
  follower. Waiting for a lost entry does not work for these, which need three or four faults in a precise order. The runs
  now check the rules themselves after each step, and end with a power loss after which only a bare majority returns.
- The released leader passed every test at first, because a replica with a gap reports `UNCONFIRMED` whatever it has
  recorded. Only a copy shows the difference.
- Serving state with a gap seems to be no safety rule: such a state is correct for its index, and an index below the
  receiver's gap closes nothing.

### Planted again

The bugs that the simulator had missed were planted again after the later fixes. A scripted test caught each.

| Bug | Caught by, in `SkipTests` unless named |
|---|---|
| An entry of an earlier term becomes a point | `entryOfAnEarlierTermBecomesNoSkipPointByCounting` |
| A restarted leader does not offer its own gap | `restartedLeaderOffersTheEndOfItsOwnGap` |
| A follower does not commit through a point that it holds | `followerThatHoldsThePointCommitsThroughItAndDiscardsNothing` |
| It acknowledges before the marker is synced | `powerLossAtEveryStepOfASkipLosesNoAcknowledgedEntry` |
| A copy skips | `copyThatNoPeerContradictsDoesNotSkip` |
| A replica that awaits a repair skips | `replicaThatAwaitsARepairDoesNotSkipAndTheRepairRemovesItsGap` |
| A replica with a gap serves its state | `FetchServerTests`; the invariant `GAP_SERVES_NO_STATE`, in `GapScenarioTests` and the simulator's fixed seeds |
| A follower is released with a gap | `replicaThatLostDataCountsOnlyOnceItsGapCloses` |
| A leader is released with a gap | `electionDoesNotConfirmACopyWithAGap` |
| A leader is released before its sync | `leaderIsConfirmedOnlyOnceTheLogThatElectedItIsSynced` |

## The simulator

With faults at random times, gaps are too short to meet one. Half of the seeds now aim faults at each gap, and often drop
recovery data to keep it open. Hidden rollbacks beside a gap rose from 11 to 79 in 3,000 seeds once the disks were copied
at the start and that fault was aimed too.

No seed failed among 80,000 at commit 880d0f8 and 60,000 others at 65c89ce. The second set reached:

| Event | Count |
|---|---|
| Skips | 83,563 |
| Skips with a gap still open | 2,445 |
| Skips undone by a crash | 1,873 |
| Skips beside another gap | 17,270 |
| Leaders with a gap | 3,104 |
| Restarts with a gap | 79,118 |
| Erased or restored disks beside a gap | 35,809 |
| Hidden rollbacks beside a gap | 1,595 |

A checkpoint that closes a gap after a replay is at no marker, so no peer has a digest for its index. Reporting that digest
failed about a fifth of the first seeds; it is no longer reported.

The scripted scenarios moved to the default scheduler, and one failed: with one of three replicas down, 200 commits took
2.17 times as long, against a limit of 2. Over 20 seeds and both schedulers the ratio was 1.02 to 2.17, and 1.14 to 1.49
without the simulated disk's occasional slow syncs, which the third replica normally hides. The test now takes 1,000
commits under the same limit.
