# A copy of a forced directory voted whenever it was deployed again

**Found by** a model-run test of the operator's tools. It ran `force-vote` on a successor's directory and copied that to its
machine. Long after the recovery it deployed the same source again. That copy elected a leader with a lagging replica, and
20 of 20 acknowledged sales were lost, although an intact disk held them.

**Cause.** `FORCED` in `metadata` was a permission that belonged to no file, so the check for a copy did not apply to it.

**Fix.** A forced directory that is a copy starts as stale, and logs why. The operator forces where the replica runs.

**Test.** `ForcedCopyTests.copyOfAForcedDirectoryDoesNotVote`.

**Cost.** A directory that is copied, or changes its owner, after `force-vote` must be forced again.

## Still open: a block-level image

An image of the disk from between `force-vote` and the first start is, bit for bit, a disk that was just forced. It must
ignore the peers' counters, since they witnessed the lost disk. Two designs were considered, and neither was built:

- The force raises the counter above all earlier ones by the clock, so that a higher witness shows that it was used. An
  earlier force with a fast clock would then make the last resort itself fail.
- Each force has a random id, which the peers store once the replica is confirmed. That is sound, but needs a further
  field in the probe and in `metadata`.

`ForcedCopyTests.blockImageOfAForcedDiskDoesNotVote` is expected to fail.
