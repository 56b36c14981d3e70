# The status said that intact replicas had lost data

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With copied directories and one replica down, as during a first deployment, the warning pointed to `force-vote`, although starting that replica was enough.
- **Cause.** A copy is stale until every peer has answered, and the status has one flag for all stale replicas.
- **Fix.** The warning names both causes, and puts the harmless step first. A separate flag was not added, since a copy may also be an old one.
- **Test.** `HealthScenarioTests` checks the text.
- **Cost.** None.
