# With three replicas, a divergence kept a returning replica out

- **Found by** the project's own verification, and again by the simulator, with seed 110010327 at commit bbe50890.
- **Symptom.** One replica executed a command wrongly while another was stalled beyond the log retention. The latter's transfers all failed with
  "the peers' digests differ, and none has a majority", and the diverged replica was never repaired.
- **Cause.** A repair needs a majority of equal digests. The returning replica could supply the third by a replay, but the entries after its checkpoint are gone.
- **Fix.** Both replicas [execute their logs again](../independent-witnesses.md#ties) from the last checkpoint on which they agreed. Copying either state was rejected:
  that would give it a majority, which would then overwrite the other, possibly the only right one.
- **What remains.** If the error is already in the stored checkpoint, the log that produced it is discarded, and nothing can decide.
- **Tests.** `RepairScenarioTests.replicaBeyondTheLogRetentionRejoinsWhenItsTwoPeersDisagree`, `DigestWitnessScenarioTests.secondExecutionDecidesBetweenTwoReplicas`.
  `tieEndsAlthoughTheErrorIsInTheStoredCheckpoint` is expected to fail.
- **Cost.** Both replicas refuse requests while they load their checkpoints.
