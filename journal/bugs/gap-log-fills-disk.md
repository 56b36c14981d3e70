# A replica whose transfer could not end filled its disk

**Found by.** The project's own notes on [transfers](../rejoin-images.md).

**How it showed.** In the simulator, a replica with a gap received new entries but no recovery data. Its log filled its
disk, and the process exited.

**Cause.** No checkpoint covers the log after a gap, so only another skip discards it, and a replica that keeps up with
the leader never skips.

**Fix.** Once the disk is full for commands, which leaves 256 MiB, and half of that much log follows the gap, the
replica takes no more entries. It thus falls behind the leader's tail and skips under the usual rule, that a complete
peer has committed more than its whole log. It does so only while a majority of complete peers answers, so it never
withholds a vote that sales need.
A leader first hands over.

The transfer itself cannot be made to end on a link that is slower than the state changes. To be complete, the replica
needs every change, as lines or as entries, so the bytes that it lacks grow for as long as the load lasts. It completes
once the load falls.

**Test.** `SlowTransferScenarioTests.logAfterAGapThatStaysOpenDoesNotFillTheDisk` fails without the fix.
`replicaWithAGapAndAFullDiskKeepsItsVoteWhileTheMajorityNeedsIt` guards the vote.
`rejoinEndsWhileTheStateChangesFasterThanTheLinkDelivers` is expected to fail. With only the recovery data limited, and the
new entries at full speed, the same rejoin ends.

**Cost.** Such a replica does not vote between reaching the limit and skipping. If the majority needs it, its log still
grows until the disk has no room, since it then holds one of the required copies of each new entry.
