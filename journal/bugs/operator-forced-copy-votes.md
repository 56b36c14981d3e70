# A copy or an image of a forced directory voted whenever it was deployed again

**Found by** a model-run test of the operator's tools. It ran `force-vote` on a successor's directory and copied that to its
machine. Long after the recovery it deployed the same source again. That copy elected a leader with a lagging replica, and
20 of 20 acknowledged sales were lost, although an intact disk held them.

**Cause.** `FORCED` in `metadata` was a permission that belonged to no file and to no incident. It ignores the peers' counters, since
they witnessed the lost disk.

**Fix.** A forced directory that is a file-level copy starts as stale. A block-level image is, bit for bit, a disk that was just forced, so only
the peers can expose it. Each force has a random id, and its first start stores a random start id for it. Probes, their answers and counter
updates carry all such records, and a replica stores them before it answers. A second start id for one force ends it, and so do catching up
and forcing the disk again. A forced replica that learns that its force has ended is stale.

| Rejected | Why |
|---|---|
| Raise the counter by the clock | An earlier force with a fast clock would make the last resort itself fail. |
| Record the force only once the replica is confirmed | A forced replica with a gap acknowledges sales long before that (`START_NOT_RECORDED` in the model). |
| Keep only each peer's last force | A later force, or new disks on the peers, would make an older image valid again. |
| Spread the counters of a force | A counter that returns through a third replica would make the real disk look rolled back. |

**Limit.** As with any block-level rollback, one peer that knows must answer. [A later fix](abandoned-forced-disk-votes.md) covers abandoned forces.

**Tests.** `ForcedCopyTests`, `ForcedVoteScenarioTests.blockImageOfAForcedDiskCompletesNoMajorityWhenItIsDeployedAgain`, and `consensus/model/force.pml`.

**Cost.** A directory that is copied, changes its owner or is deployed a second time must be forced again. Three peer messages grow by 4 bytes. From the first force on, Raft's
metadata has version 2, and it and those messages keep 16 bytes for each force. Speed was not measured.
