# A forced vote made a replica trust its diverged checkpoint

**Found by** a model-run check of the recovery fixes, on real processes.

**Symptom.** A replica noticed a flipped bit by its digest, and a second disk of three was lost before its repair ended. After
`force-vote` it sold a sold seat, and the intact replica did not have that booking.

**Cause.** Forcing clears the need for a repair, and relies on the next start to find the damage again. The checksums of a diverged
checkpoint are right.

**Fix.** A replica that diverges creates `checkpoint.diverged`, which the next checkpoint deletes. `force-vote` refuses until the
manifest has been moved away. The replica then keeps its log, and takes a state that the log continues.

Refusing every replica that awaits a repair was rejected: one with lost metadata does too, and may hold the only checkpoint.

**Tests.** `ForcedVoteScenarioTests.divergedReplicaIsForcedOnlyWithoutItsCheckpoint` fails without the fix. `repairedReplicaCanBeForced` guards the other side.

**Cost.** One more step in that procedure. The file is created in the background, so a crash in the same milliseconds can lose it.
