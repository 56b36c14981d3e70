# A leader that did not execute stopped all checkpoints

- **Found by** a model-run test of the core.
- **Symptom.** A replica with one hung read of its checkpoint was elected. Sales went on through the others, whose logs grew until their disks were full.
- **Cause.** Only a leader with a current state proposed checkpoints and sweeps.
- **Fix.** A follower that has seen no sweep for two seconds proposes the next one, and a checkpoint if that is due. Handing over the leadership would change elections,
  and every candidate may be recovering.
- **A fault of the first fix.** The leader accepted no sweep from a peer, and dropped each as malformed, so only checkpoints went on. An independent model-run check found
  the warning in the logs. The leader now validates a peer's sweep and appends it.
- **Test.** `MarkerSchedulerTests.followerProposesMarkersOnlyIfTheLeaderDoesNot` and `ProposalRouterTests.leaderAppendsAPeersSweepUnlessItIsMalformed`.
- **Cost.** None with a leader that executes. Otherwise a sweep of all partitions takes nine minutes, and several followers may each propose a marker.
