# A forced disk still voted after its replica had recovered with another disk

**Found by** a model-run test of the operator's tools, in two forms. A forced directory was renamed instead of erased at step 6, and renamed back after the
recovery. A block-level image of a disk that e23d75b8 had forced was restored after the upgrade. Each elected a leader with a lagging replica, and
20 of 20 acknowledged sales were lost. Reading the code showed two more forms: a force that never started, and an image of a disk that was still forced while it acknowledged.

**Cause.** A forced disk ignores the peers' counters, and only the disk that knew a force could end it.

**Fix.**

- A force record names its replica. A disk that counts ends every other known force of its replica. This needs no clock.
- Each counter carries a wall time, and `force-vote` stores its own. A forced disk is stale if a peer has witnessed a later time. While a disk is forced, its
  time rises with each counter whatever the clock does.
- A force of an earlier release has neither an id nor a time, so that disk starts as stale.

A force that no peer has a record of differs from a new one only in its time. The earlier fix rejected clocks because one that was ahead could defeat the last resort for good. Here a peer keeps the
*last* time, and a refused disk stores the peers' time, which its next force adopts.

| Rejected | Why |
|---|---|
| End the replica id, as a stand-in for an earlier release's force, at each confirmation | An image that returns at the upgrade itself would still vote. |
| Require a start before `force-vote`, to learn the peers' records | It adds a step to every recovery, not only to one with a wrong clock. |

**Limit.** One peer that knows must answer before the disk has counted, as for any block-level rollback. A force that no peer has a record of is exposed only if the
successor's clock was later than the force's.

**Tests.** `ForcedCopyTests`, `ForcedVoteScenarioTests.abandonedForcedDiskCompletesNoMajorityUntilItIsForcedAgain` and `consensus/model/successor.pml`.
`forceSurvivesRestartsAndCanBeRepeated` expected an earlier release's force to vote. It now expects that disk to be stale, forces it again, and makes its other assertions unchanged.

**Cost.** A force must be repeated if an earlier release made it, or if the machine's clock is behind the replica's last counter. Raft's metadata always has version 2, with 8 more bytes for
each replica and 8 for the disk's own time. Two peer messages grow by 8 bytes, and a force record by 1. Speed was not measured.
