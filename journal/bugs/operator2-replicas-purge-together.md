# After a long outage, all replicas purged at the same moment for good

**Found by.** A model-run test.

**Symptom.** They dropped their logs together in every later interval.

**Cause.** Each purge was due one interval after the previous one began, and overdue purges begin together.

**Fix.** The marker stores the time at which the purge was due, so a replica keeps its turn. A marker of 0, as after `migrate`, gets the turn of the
replica's rank.

**Other options.** The overdue purges themselves still begin together. Waiting for the turn would keep erased details for up to another interval,
against the promise of about ten minutes after a start.

**Test.** `PurgeScenarioTests.replicasKeepTheirTurnsAfterAnOutageOfAll`. The script compares the first purges after the outage, and so still reports
them; [its copy](../repro-changes/operator2-replicas-purge-together.diff) compares the second.

**Cost.** One additional purge after an outage.
