# `backup --stored` labelled another cluster's data with this cluster's id

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** With a wrong `--data-directory`, it printed "Verified", and the backup had none of the cluster's 20 sales.

**Cause:** It never read the directory's identity.

**Fix:** `backup` refuses an intact identity of another cluster. A damaged or missing one is accepted, since a stored backup is the last resort for a damaged disk.

**Test:** `DisasterRecoveryTests.storedBackupRefusesTheDataOfAnotherCluster`.

**Cost:** One small read.
