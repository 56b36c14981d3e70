# An incremental restore rolled back the log unnoticed

**Symptom.** After `rsync --checksum` of a copy from its last 200 ms, a replica was elected without a sale that it had acknowledged.

**Cause.** Only the metadata was examined, and the restore skipped that unchanged file.

**Fix.** [The sync record](../restored-disks.md). After a reboot, only `assume-rollback` covers the case.

**Test.** `RestoreInPlaceTests.restoreOfOnlyTheLogIsExposedWithoutAReboot`, `ReownedDiskScenarioTests`.
