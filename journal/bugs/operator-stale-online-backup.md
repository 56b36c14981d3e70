# An online backup of an outdated directory said "Verified"

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `backup` ran on the directory of a machine that had been replaced. It exited with 0, and the restored cluster lacked 20 of 40 earlier sales.
- **Cause.** The command asked the cluster for a new checkpoint, and then copied whichever one the directory had. Its digest was still in the replicas' history.
- **Fix.** The copied checkpoint must be above the commit index that the leader had before the request, and of at least its term. That leader counts only
  if a majority is in its term: a deposed one has a commit index below acknowledged sales, so the index alone, as first suggested, would not do.
- **Test.** `BackupCompletenessTests.onlineBackupRefusesAnOutdatedDirectory`.
- **Cost.** `checkpoint`, `verify digests` and `backup` need the status of a majority. None for sales.
