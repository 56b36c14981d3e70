# Forced empty disks formed a majority of the former voters

- **Symptom.** A cluster grew from three to five voters, and lost four disks. Two erased replicas, with settings from before the change, were forced without `--voters`.
  They elected each other before the intact replica started. On real processes all 5 sales were lost, and the first seat sold again.
- **Cause.** An empty disk knows only the formatted voters, so `force-vote` cannot tell that they have changed. Forcing more empty disks than a majority lacks had the same effect.
- **Fix.** A forced replica with an empty log votes, but does not campaign unless it is the only replica. The leader therefore has data, and the membership that was stored with it.
  A cluster that has lost every disk needs `restore` or `format`, as the replica logs.
- **Rejected.** Always requiring `--voters` changes the procedure of clusters whose voters never changed, and still trusts the operator's list.
- **What remains.** Forced copies from before a change do have data. Only `--voters` exposes them.
- **Test.** `MembershipTests.forcedEmptyDisksFormNoQuorumOfTheFormerVoters`, which finds two leaders of one term without the fix.
