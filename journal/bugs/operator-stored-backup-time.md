# `backup --stored` of a deposed leader printed too late a time

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A paused leader resumed, was stopped and backed up. The printed time followed 20 acknowledged sales that the backup lacked.
- **Cause.** The time was that of the last replayed entry, which the deposed leader had appended on resuming, and which never committed.
- **Fix.** The uncommitted entries are still replayed, since they may have been acknowledged. The header also stores the time of the last committed entry, and
  every command prints that one.
- **Test.** `BackupCompletenessTests.storedBackupClaimsNoTimeOfAnUncommittedEntry`.
- **Cost.** Backup format 4, whose header is 8 bytes longer. The printed time can be earlier than necessary. Existing backups keep the time that they had.
