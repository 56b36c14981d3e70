# `status --wait --timeout 30m` failed on a healthy cluster

**Found by:** a model-run test of the clients, on real processes.

**How it showed:** Any `--timeout` above 14 minutes gave exit code 1, which also means that the replicas are not healthy.

**Cause:** The value was also the client's timeout for one request, which has that limit.

**Fix:** `ClientCommand` limits each request to 14 minutes, and the wait keeps the whole value.

**Test:** `DisasterRecoveryTests` runs the command on its recovered cluster.

**Cost:** None.
