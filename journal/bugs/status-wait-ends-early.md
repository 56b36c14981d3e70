# `status --wait` ended after 10 s while no replica was up

**Found by** running the tutorial with replicas that failed to start.

**Symptom.** The command promises to wait for 10 minutes. With no replica reachable it failed with `TIMEOUT` after 10 s, so a script that waited for a slow first start or a full restart failed.

**Cause.** Each poll first asks the client for the members, and that request fails at the request timeout until some replica has answered. `--timeout` hid this, since it raises both limits.

**Fix.** `ClusterAdministrator.waitUntilHealthy` repeats the poll after a `TIMEOUT` until its own deadline. Other failures, such as a refused token, still end it at once.

**Test.** `ClusterAdministratorTests.waitForHealthOutlastsTheRequestTimeoutWhileNoReplicaAnswers`.

**Not changed.** The command can return a moment before a restarted replica's HTTP port is open, because that port opens in the background and the status has no field for it. The tutorial's `curl` retries.
