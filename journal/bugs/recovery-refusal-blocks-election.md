# A replica that could not win blocked the election of an intact majority

**Found by.** A model-run test of recovery.

**How it showed.** One of five replicas was down. A deposed leader with uncommitted entries reached only one other,
which had just restarted. That one and the remaining two were intact and connected, but elected nobody.

**Cause.** A majority that depends on a restarted replica loses to any refusal, since the refusing voter may hold an
entry that a rollback has erased. The deposed leader refused for ever, and only a leader would have ended the difference
between the logs.

**Fix.** Refusals keep their force: the model loses entries without them. A voter whose log extends the candidate's now
sends the missing entries in a `LogSuffix`, once for each term. The candidate appends them when its election has timed
out, without acknowledging or committing them, and campaigns again. The step was added to the Spin model first
(`SUFFIXES`). It is safe within the bounds that `check` lists, and replacing the log instead (`SUFFIX_REPLACES_LOG`)
loses an entry.

**Still open.** If the two logs conflict, nothing is sent, and the refusal stays. That takes two deposed leaders in a
row, of which the second replicated nothing. Truncating the candidate's log outside a leader's term was not attempted,
because its interplay with skip points is not modelled.

**Test.** `LivenessTests.deposedLeaderThatReachesOneReplicaBlocksNoElection` fails without the fix.
`deposedLeaderWithAConflictingLogBlocksNoElection` shows the open case, and is expected to fail.
`RestartTests.unwitnessedRollbackElectsNoCandidateThatAReachablePeerRefuses` now withholds the new message, and also
checks that the entry survives once it arrives.

**Cost.** One new message between replicas. A refusing voter sends up to 8 MiB in each election.
