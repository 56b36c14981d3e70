# A full disk counted as having synced the feed's events

**Symptom.** In the simulator, a checkpoint was stored without its events, and a consumer got 410.

**Cause.** Three exceptions assumed that only a checkpoint can free space: a transfer that could not replay was stored, a
snapshot was ready, and refused events beyond 64 MiB were dropped. Each tested a flag that outlasted the shortage, and the
replica still confirmed those events to its peers.

**Fix.** No exception: a state waits for its events as it does for its details, and execution waits once 64 MiB are refused.
This cannot deadlock. Checkpoints and the log leave 128 MiB free, which events may use, and a disk that is low on space
retains two files. Files now end at 32 MiB whatever the retention, so three always fit. Another program that takes the last byte
stops checkpoints in any case.

| Rejected | Why |
|---|---|
| Store the transfer, and mark the disk `events-incomplete` | It drops log entries that a peer may need for a replay, and full disks come together. |
| Drop the oldest events without a lower bound | A program that fills all disks would erase the whole feed. |

Retention on a disk that is low on space also bounds what a transfer fetches: the newest 64 MiB.

**Tests.** `FeedScenarioTests`: the two that end in `ThatAFullDiskRefused`, and `aTransferFetchesItsEventsOntoADiskThatIsTooFullForSales`.
