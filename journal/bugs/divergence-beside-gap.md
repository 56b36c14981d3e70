# With three replicas, a divergence keeps a returning replica out (open)

- **Found by** the project's own verification, and again by the simulator, with seed 110010327 at commit bbe50890.
- **Symptom.** One replica executed a command wrongly while another was stalled beyond the log retention. The latter's transfers all failed with
  "the peers' digests differ, and none has a majority", and the diverged replica was never repaired.
- **Cause.** A repair needs a majority of equal digests. The returning replica could supply the third by a replay, but the entries after its checkpoint are gone.
- **Why it stays open.** Both states have valid checksums, and the log that produced them is discarded, so nothing stored says which is right.
  Copying either would give it a majority, which would then overwrite the other, possibly the only right one.
- **Test.** `RepairScenarioTests.replicaBeyondTheLogRetentionRejoinsWhenItsTwoPeersDisagree` is expected to fail.
