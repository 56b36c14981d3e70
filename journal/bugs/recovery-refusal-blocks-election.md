# A replica that could not win blocked the election of an intact majority

**Found by.** A model-run test of recovery.

**How it showed.** One of five replicas was down. A deposed leader with uncommitted entries reached only one other,
which had just restarted. That one and the remaining two were intact and connected, but elected nobody.

**Cause.** A majority that depends on a restarted replica loses to any refusal, since the refusing voter may hold an
entry that a rollback has erased. The deposed leader refused for ever, and only a leader would have ended the difference
between the logs.

**Fix.** Refusals keep their force: the model loses entries without them. A voter whose log is more recent now sends the
missing entries in a `LogSuffix`, once for each term. The candidate merges them when its election has timed out, without
acknowledging or committing them, and campaigns again.

The first version sent only entries that extend the candidate's log. Two deposed leaders in a row, of which the second
replicated nothing, still blocked every election, since their logs conflict. Now the request carries the candidate's
commit index, a voter with a conflicting log sends its entries from there, and the candidate truncates at the conflict.
That is safe because the voter's log is a prefix of the log of a leader whose term is above the candidate's last entry,
and that leader held every entry whose commit relies on the candidate. The suffix names the ballot, so that a candidate
whose disk was rolled back cannot take one that was meant for another log.

Both steps went into the Spin model first (`SUFFIXES`), the second together with skips, rollbacks, and a crash that
leaves only the common prefix. Adopting a log that is not more recent (`SUFFIX_REPLACES_LOG`) loses an entry.

**Tests.** `LivenessTests.deposedLeaderThatReachesOneReplicaBlocksNoElection` and
`deposedLeaderWithAConflictingLogBlocksNoElection`, `ConsensusScenarioTests.deposedLeaderWithAConflictingLogBlocksNoSales`
and `LogSuffixTests`. `RestartTests.unwitnessedRollbackElectsNoCandidateThatAReachablePeerRefuses` withholds the new
message, and also checks that the entry survives once it arrives.

**Cost.** One new message between replicas, and 8 bytes in each vote request. In each election a refusing voter sends up
to 8 MiB, and after a conflict also its entries at the indexes that the candidate has not committed. Not measured.
