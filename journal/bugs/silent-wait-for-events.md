# A transfer waited for events without a warning

- **Symptom.** Of three real replicas, one was down, one needed a transfer, and the leader had a flipped bit in its events. Sales and reads
  stopped, and the status said only that recovery had not finished. Without the flipped bit, sales resumed 2 s after the start.
- **Cause.** A leader that restarts with a bare majority has no skip point, so the receiver votes only once its transfer is stored. That [waits for the events](events-on-one-disk.md), which
  only the stopped replica had.
- **Fix.** After 5 s without a page, the status and the log name the wait and its remedy.
- **Later.** [The wait now has a limit](known-transfer-waits-for-events.md) if sales need the replica.
- **Tests.** `FeedScenarioTests`: `aTransferWarnsWhileOnlyAnUnreachableReplicaHasItsEvents`.
