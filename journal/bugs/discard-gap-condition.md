# No step of the force-vote procedure applied to a damaged forced log

**Found by** a model-run test of the operator's tools.

**Symptom.** Of three replicas, one was empty, one lagged, and the forced one had a damaged entry that the lagging one lacked. There was no leader and no warning.
`--discard-gap` would have resumed sales, but the manual prescribed it only if `status` showed no complete copy.

**Cause.** A lagging or empty replica that knows of no later commit reports a complete copy. `status` warned only about stale replicas, and a forced one is not stale.

**Fix.** The step applies whenever all replicas answer, sales stay stopped and no recovery makes progress. While sales are stopped, `status` and the dashboard name a
replica that has found damage, has no state and is not stale, and refer to that step. Discarding automatically was rejected: a replica that is down may cover the damage.

**Test.** `HealthScenarioTests.forcedReplicaWithDamageThatNoPeerCoversAsksForAnOperator` fails without the fix.

**Cost.** The warning also appears briefly before a transfer that succeeds.
