# An online backup of a healthy cluster failed with a digest error

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Backups of all replicas that started within a second failed in some rounds: "only 1 of 3 replicas report the digest".
- **Cause.** The command pinned its replica's latest checkpoint, which could be of a later marker that the peers had skipped or not finished. It asked for their digests once.
- **Fix.** It waits until a majority has a digest at the index of that replica's checkpoint, and starts again if a later one is pinned without a majority's digest.
- **Test.** `BackupIT.backupSucceedsAlthoughOnlyItsReplicaTakesALaterCheckpoint`, which failed in three of three runs without the fix. `backupsOfAllReplicasRunTogether` has the original load, but
  passed its one run without the fix.
- **Cost.** Such a backup asks for more checkpoints.
