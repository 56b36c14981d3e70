# A restored directory was counted as a repair

**Symptom.** After the sync record was introduced, `LostDataIT` and `VerifyFaultsIT` reported `repairCount=1` for each restored replica.
An operator would have got the alert for a failing disk.

**Cause.** The proof of a rollback was listed among the damaged files, because both keep a replica from voting.

**Fix.** `ReplicaStorage` reports the two separately. Both tests pass unchanged.

`DetectedLossIT` rolls back every disk to show that the checks notice a loss. The sync records now prevent that loss, so the test
also erases them, as a reboot does. Its assertions are unchanged.
