# A leader that could not commit blocked four healthy replicas

**Found by.** A model-run test of recovery.

**How it showed.** The leader reached two of its four followers, and then its syncs hung, or those of one of the two. It
stayed leader, and nothing was sold until it was killed.

**Cause.** The leader counted responses, not commits. It noticed a stalled disk only when the followers committed
without it, and its two followers refused every pre-vote.

**Fix.** A leader steps down when entries are pending, and for 2 s nothing has committed and no follower has caught up.
It stays if too many peers answer without acknowledging, since no other leader could commit either. It then does not
campaign for three election timeouts, because its log could win again. The limit adapts to slow disks like [that for
rounds](recovery-pre-vote-timeout.md).

That was not enough: a follower with a hung log won, handed over to the old leader, and so on. A replica whose log has
synced nothing for a second no longer campaigns.

**Test.** `LivenessTests.leaderThatCannotCommitIsReplaced` fails without the fix, and takes 2.5 s of simulated time with
it. `leaderThatCannotCommitStaysIfNoOtherCould` and `bareMajorityWhoseSyncsTakeSecondsKeepsALeader` check that leaders
are not deposed for nothing.

**Cost.** A leader cannot tell a stopped peer from one that it does not reach. With two of five down, a sync of over 2 s
on one of the others therefore causes an election.
