# A copy of a diverged state outvoted the correct replica

- **Found by** a model-run test.
- **Symptom.** One bit was inverted in the leader, and a follower that reached only the leader rejoined by a transfer. The next digest repaired the third replica, and all three had lost an acknowledged booking.
- **Cause.** A transfer accepts one report after 400 ms, and the comparison then counted the copy as a second witness. So did later transfers and readers.
- **Fix.** A copy counts as its source until an independent replica confirms it; [the design](../independent-witnesses.md) lists the rejected options.
- **Test.** `DigestWitnessScenarioTests.copyOfADivergedStateDoesNotOutvoteTheCorrectReplica`, and the two tests after it.
- **Cost.** Applies from version 8. Three replicas reach a tie, which a second execution decides unless the source has stored its error.
