# A change of owner or mode stopped sales, and voided `force-vote`

**Symptom.** Four intact replicas of five did not resume sales after a `chown` that changed no value.

**Cause.** A new change time always counted as a restore in place.

**Fix.** It is ignored where [the sync record or a final generation](../restored-disks.md) proves the log complete. After a crash with neither, `status` names the cause.

**Test.** `RestoreInPlaceTests`, `ReownedDiskScenarioTests`.
