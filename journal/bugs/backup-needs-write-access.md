# `backup` needed a writable, readable identity file

**Found by** a model-run test of the operator's tools. Both cases were regressions of [the check of the cluster id](stored-backup-of-other-cluster.md).

**Symptom.** A user who may only read the replica's files got no backup. Neither did `--stored` with a bad sector in `identity`.

**Cause.** That check opened the file for writing, and did not catch a read error.

**Fix.** It reads through the backup's read-only view, and treats an unreadable identity like a damaged one.

**Test.** `DisasterRecoveryTests.storedBackupNeedsNeitherToWriteNorToReadTheIdentity` fails without the fix.

**Cost.** Another cluster's directory is not detected if its identity is unreadable.
