# An in-place restore of a copy without a seal voted

**Found by** one run of `LostDataIT.replicaRestoredAmongTwoThatWereCutOffLosesNoPurchase`.

**Symptom.** A replica whose log was rolled back from index 227 to 194 started as `INTACT`, and helped to elect a leader whose log ended at 222.

**Cause.** The copy was taken between the rename of `metadata` and the creation of its seal, and the replica stopped before its next write of that file. The restore kept the inode
and deleted the seal. A file without a seal counted as intact, because a crash leaves the same.

**Fix.** Such a file is a copy if its change time follows its birth time by over 5 s. Treating every unsealed file as a copy was rejected: an ordinary crash would then
make a replica wait for all of its peers.

**Test.** `RestoreInPlaceTests.unsealedFileIsACopyIfItChangedLongAfterItsCreation` fails without the fix.

**Cost.** A crash in that interval, after a write that took over 5 s, leaves a copy.

A restore within 5 s stayed undetected until [a later fix](restore-unsealed-copy-votes.md) replaced this rule.
