# The upgrade took a directory for a copy if it had moved under release 0.3

**Found by.** A model-run test of [the fix for other mount paths](core2-deleted-sync-record-hides-rollback.md), before any release had it.

**Symptom.** Two of three intact replicas restarted with the new release, reported `COPY`, and sold nothing while the third was down.

**Cause.** Any record of another path counted as a later run. That holds once starts delete those records, but release 0.3 leaves them.

**Fix.** Such a record is ignored if the directory's own is later: by the term and index of its synced entry, and then by its generation.

**Test.** `SyncRecordTests.leftoverRecordCountsOnlyIfItsLogIsLater`.

**Cost.** None.
