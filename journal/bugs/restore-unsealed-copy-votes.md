# A copy without a seal voted if it was restored within 5 s

**Symptom.** An acknowledged sale was lost, and its seat sold again. `LostDataIT` failed rarely.

**Cause.** The rename of `metadata` preceded its seal, so a crash and a restore could leave the same files.

**Fix.** [Sealed generations](../restored-disks.md). An unsealed file was never acknowledged.

**Test.** `RestoreInPlaceTests.copyFromAnyStepOfAMetadataWriteIsDetectedAfterAReboot`.
