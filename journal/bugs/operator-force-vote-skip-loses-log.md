# An intact log skipped to a point that no disk could supply

**Found by** a model-run test of the operator's procedures.

**Symptom.** Three of five disks were lost while replica 1 had a gap. After the documented `force-vote` steps, 20 sales
were gone that the intact log of replica 2 had held.

**Cause.** Replica 1 won the election and announced the end of its gap. Replica 2 skipped to it, which empties the log,
although the majority behind that point no longer existed. `--discard-gap` then returned both to their checkpoints.

**Fix.** A status response says whether its sender is a complete copy, and `LogCatchUp` skips only if such a peer has
committed more than the local log's last entry. The replica with the longest committed log therefore never skips, whatever was lost.

Three other rules were rejected:

- A peer at or above the skip point. Under load the point is newer than any status, so nothing would skip.
- A peer that serves its state. None does during an upgrade from 0.1, when the skip may be needed for a majority.
- A peer that is merely as far. Two equal logs then rely on each other, as `SKIP_BESIDE_EQUAL_HOLDER` shows in the model.

**Tests.** `ForcedVoteScenarioTests.intactLogDoesNotSkipToTheEndOfAGapThatNoDiskCanClose`, and `checkForcedVote` in the Spin model. The
simulator now also fails if a replica with a gap holds a snapshot for a peer.

**Cost.** One byte in a peer message. A replica that reaches no complete copy pulls or transfers before it votes. Not measured.
