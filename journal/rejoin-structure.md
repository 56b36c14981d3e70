# The structure of a rejoin

## Problem

`recovery` did two jobs: it fed the engine at all times, and it ran rejoins. `CatchUp` lived as long as the process, with five
booleans and three nullable collaborators, and changed its replica through 19 methods of `RecoveryHost`. Readiness was computed
inside the code that wrote the report. Three stalls came from that shape or from rules that nobody had measured:

| Stall | Cause | Test, before the fix |
|---|---|---|
| After two failed transfers, every later rejoin replayed | A counter outlived its rejoin. | `failedTransfersDoNotAffectTheNextRejoin`: no transfer |
| A transfer starved | The share limit of 38.5% counted sources without a lease, which were busy with the log. | `onlyHolderOfASnapshotSendsAtTheRateOfItsLink`: 21.5 s for 3.1 s of link time |
| A transfer restarted | A source that passed an old `SNAPSHOT` marker replaced the live lease. | `markerOfAnEarlierSessionDoesNotEndALease`: a second engine |

The first attempt at the second test passed on the old code. The limit bites only while the other sources are busy and send little,
so the test needs slow peers and a slow log. For the third, ignoring markers of unknown sessions was rejected: a marker can
overtake the first renewal. A marker's lease now replaces the previous one only when the requester renews it.

## Design

- `StateApplier` in the replica feeds the engine and acts on markers. Whether a checkpoint may start no longer depends on a rejoin.
- `Rejoin` is created when needed and discarded at its end, with its counters, sources and requests. It reads two records and returns
  effects; `RecoveryHost` has 6 methods.
- A repair discards the running rejoin, even while its transfer commits. The flag for a deferred repair went with that: the snapshot
  is never installed, so it cannot clear the mark of the damage.
- The log and the state catch up independently (`LogCatchUp`, and the phases of `Rejoin`). Pulled entries used to wait for execution,
  so a replay voted only when it had executed nearly everything. They now go straight to the log, which execution reads.
- `LogPuller` is told its range before each use instead of being started and stopped. One class thus serves the log and the gap,
  and a second skip needs no code of its own.

## What was deleted

| Rule | Why |
|---|---|
| Learned rates, and the switch from transfer to replay | Both misfired (`rejoin-planner.md`). The route compares the missed log's bytes with the missing state's. |
| The estimate for a cluster that cannot commit | The skip point gives such a cluster its majority back, whatever the route. |
| No deltas between replicas on one machine | Production code must not ask that. `rejoin-delta.md` measured its gain as 0.8 s, which is lost. |
| The share limit, and the leader's half window | No measured gain. Without them the largest share was 27% of the bytes, against 28% with them, in two rejoins each on one machine. |
| The spool | The log itself starts at the skip point. |
| Whole segments after a failed heads-first transfer | It served peers of release 0.1.1. |

A source does not know which heads have changed since the receiver's checkpoint, so it reports all of them. The missing state is
therefore a bound made of exact counts, and not yet the exact figure.

## What failed

- **Pulling the entries after a snapshot twice**, once for execution and once for the log, was the simplest form for a replica that
  cannot skip. On simulated links with 12% more capacity than the log needs, it did not rejoin in 90 s. The log's puller now keeps them.
- **A fixed window** for each source looked as good as one that shrinks with the queueing delay. On the same links the queue stayed
  at 1.6 s, about a tenth of the bytes went to overhead and repeated requests, and the replica never caught up. The rule stays. It now
  compares each kind of query with its own minimum, since slow reads of details had shrunk the window to 2.
- **Choosing purely by bytes** would transfer an empty state instead of pulling two entries, and wait 1.5 s for a marker if there is no
  leader. A short log is always replayed.
- **A report for each rejoin** let a trivial one, which a late heartbeat started, hide the transfer before it. The same run showed a
  replica that served with a log time of 0, because no entry had followed its snapshot. The time now comes from the state.
