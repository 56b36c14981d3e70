# A stored backup copied a checkpoint that was known to have diverged

**Found by** a model-run check of [the fix for a forced vote](review-forced-diverged-state.md), on real processes.

**How it showed.** A replica noticed a flipped bit by its digest, and the cluster stopped before the repair ended. `backup --stored`
copied that replica, and the restored cluster sold a sold seat.

**Cause.** Only `force-vote` read `checkpoint.diverged`, and a stored backup has no majority to compare its digest with.

**Fix.** A backup refuses a directory with that file. The manual says how to override that if no other copy is left.

**Test.** `BackupCompletenessTests.storedBackupRefusesADivergedCheckpoint` fails without the fix.

**Cost.** Such a replica cannot be backed up until its repair has ended.
