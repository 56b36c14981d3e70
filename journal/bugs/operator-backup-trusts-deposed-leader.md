# An online backup trusted a deposed leader

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A paused leader resumed while `backup` waited for a leader. The backup said "Verified", and lacked the sales since the last checkpoint.
- **Cause.** The bound for a new checkpoint was the commit index of whichever replica claimed to lead, so an existing checkpoint passed.
- **Fix.** The same as for [an outdated directory](operator-stale-online-backup.md): a majority must be in that leader's term, and the checkpoint of at least that term.
- **Test.** `ClusterAdministratorTests`.
- **Cost.** None for sales.
