# A later release's backup was called damaged

**Cause.** An unknown version was reported as any other malformed byte, so an operator might have discarded a good backup.

**Fix.** It is damage only if the header's checksum is right for a known version. Otherwise the error asks for a later release.

**Test.** `StoredFormatTests.backupOfALaterReleaseIsRefusedAsSuchAndADamagedVersionAsDamage`.
