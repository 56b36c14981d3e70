# The status reported a replica as voting before its cleared stale flag was durable

- **Found by** a model-run review of the restart rules, and reproduced on real processes.
- **Symptom.** With syncs of 400 ms, a replica with a new disk was a full member 60 ms after it had cleared the flag in memory. If it crashed then, it was stale again, and a
  rolling restart that had gone on to the next of three replicas stopped sales. No data was at risk, since it acknowledges nothing before that sync.
- **Cause.** `Replica.getStatus` read only the voting state in memory.
- **Fix.** `voting` also requires durable metadata, and so do `status --wait` and `/readyz`. The same run now reports a full member after 1.6 s.
- **Test.** `DiskScenarioTests.replicaReportsVotingOnlyOnceItsClearedStaleFlagIsDurable` fails without the fix.
- **Cost.** `voting` comes up to two metadata writes later, also after a change of term.
