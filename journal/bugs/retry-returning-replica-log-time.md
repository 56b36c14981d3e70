# A returning replica gave clients an old log time

**Found by:** a model-run test of retries, on real processes.

**How it showed:** A client that connected to a follower just after a pause of 7 s had its retention cut by 7 s, and a repeat
ran again. After a pause of 12 s its command failed with `DEADLINE_EXCEEDED` on a healthy cluster.

**Cause:** A replica reports that it serves before it has learned how far the log has moved, and deadlines were derived from
its log time.

**Fix:** A replica cannot rule this out, since it may pause between any check and its reply. So nothing relies on that time
any more. [The retention counts from the deadline](retry-repeat-delayed-past-retention.md), which the command must meet. If
its only attempt misses a deadline that came from an outdated time, the client and the HTTP front end correct it and send the
command again. That is safe because no other copy exists. That alone still failed the case with 12 s in its third round,
where the first attempt was presumably unanswered. So the client also corrects a deadline after an unanswered attempt, if
that attempt's result would be kept until the new one. A command without a caller's request id has no such retention, and
then fails as unknown.

**Test:** `DeadlineTests.commandThatMissedAnOutdatedDeadlineIsSentWithACurrentOne` and
`pongOfALaggingReplicaDoesNotSetTheEstimateBack`; `RetryTests.aDeadlineFromAnOutdatedLogTimeIsCorrected`.

**Cost:** One more log entry for such a command. Clients of commit 8a3e90a needed [a fix in the replica](returning-replica-announces-old-time.md).
