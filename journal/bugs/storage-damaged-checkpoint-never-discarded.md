# A checkpoint that was damaged at the start never made room for its replacement

**Found by** a model-run test of storage.

**Symptom.** With a flipped bit in `checkpoint.index`, on a disk of 2.1 times the state, every transfer failed for lack of space.

**Cause.** `Maintenance` asked consensus whether a repair was running, but damage that a start finds makes the replica only stale.
The files of an unreadable manifest also counted as empty.

**Fix.** It asks `Recovery`, and those files' lengths come from the disk. Marking the disk as damaged instead would have discarded the log.
A copied directory had the same problem, because it may not skip. It now starts a repair when its transfer does not fit.

**Tests.** `DiskSpaceScenarioTests.transferThatDoesNotFit*`.

**Cost.** None known.
