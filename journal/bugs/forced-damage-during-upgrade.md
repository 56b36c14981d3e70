# During the upgrade from 0.1, no peer covered a forced replica's damage

**Found by** a model-run test of the operator's tools.

**Symptom.** Of three replicas of 0.1, one had lost its disk, one had 200 of 300 sales, and the forced one had a damaged entry at sale 150. The upgraded cluster never
served, and `--discard-gap` would have lost the last 100 sales.

**Cause.** The forced replica waited for a state and did not campaign, its longer log defeated every other candidate, and a converting peer sends no state before a commit.
Also, a forced start did not verify a checkpoint of 0.1, so the conversion could find damage later and end the force.

**Fix.**

- Once a complete copy that covers the damage has offered no state for 1.5 s, the forced replica serves its verified log and campaigns (`Rejoin.resumeLogIfNeeded`). The peer
  pulls the log, commits, converts and sends its state. The real processes then served all 300 sales 10 s after their start.
- The replica stays forced until it has a state. Otherwise its election would confirm it, and a restart would make it stale.
- It steps down when commits stall, because a follower may need a skip point that only the peer knows.
- A forced start and `--discard-gap` verify a checkpoint of 0.1.

The Spin model already let any voting replica campaign. `LATE_CONFIRMATION` adds the leader that stays unconfirmed.

**Rejected.** Sending a state of 0.1 changes the peer protocol. Campaigning whether or not a peer covers the damage would extend a log that `--discard-gap` may have to end.

**Refuted,** both on real processes. The start that must precede `force-vote` on a directory of 0.1 discards no log, since it has no leader. A replica that 8a3e90a forced
loses that force with or without damaged details, as the changelog says; a second `force-vote` kept all 300 sales.

**Tests.** The three `UpgradeTests` whose names begin with `forced`, and `ForcedVoteScenarioTests.forcedLogLeadsWithoutAStateAndStaysForcedUntilItHasOne`, in which a stalled replay
stands in for the conversion. They fail without the fix.

A second model-run test found the same cause with a peer that was intact and current: it led, but could not commit without the forced replica, which sometimes
ended its force without a state. That failed in 7 of 7 runs, and passed in 7 of 7 with this fix.

**Cost.** A forced start reads a checkpoint of 0.1 once more; not measured. [The limits outside an upgrade](operator-forced-log-damage.md) apply here too.
