# The retry of an applied sale was answered "not applied"

**Found by:** a model-run test of retries, on a full file system. The manual admitted it.

**How it showed:** With a full disk, the retry of an applied sale got 503 with `NOT_APPLIED`, and exit code 4 on the command
line. A caller who believes that sells again.

**Cause:** A replica that is full, overloaded, recovering, draining or without a leader refuses a command before its key is
looked up, and the outcome described only that attempt.

**Fix:** Such a refusal of a request with an `Idempotency-Key` now has the outcome `UNKNOWN`, and an unanswered command with
`--request-id` exits with 5. A lookup by a read was not built: it would serve only the full disk, and the other refusals
would still need this rule. `CinnabarException.isOutcomeUnknown` still speaks for one call, as documented.

**Test:** `ClusterApiTests.aKeySurvivesItsReplicaAndHealthFollowsTheQuorum`, `RequestBurstTests` and
`EndToEndTests.journeyOverTwoTrainsReadsBackAfterAllReplicasRestart`.

**Cost:** The first attempt under a key is also reported as unknown in these cases, since a replica cannot tell it from a
retry.
