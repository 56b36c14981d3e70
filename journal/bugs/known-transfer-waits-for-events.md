# Sales waited for events that only a stopped replica had

**Found by** the simulator (seed 8018233), and on real processes by a model-run test: one flipped bit in the leader's events stopped all sales beside a running majority.

**Causes.** A transfer is stored only once its events are [durable elsewhere](events-on-one-disk.md), with no limit, and a replica that cannot skip votes only afterwards. The seed needed two
more defects. A read error at a start hid an intact file of events until the next start. And a replica judged a replay possible by its first missing entry alone, so it stopped at the same later entry every time.

**Fix.**

- Unreadable files of events are opened again every second.
- A replay counts as possible only while a peer has the entry at which the last one stopped.
- If nothing commits, no replay is possible and no page has arrived for 5 s, the replica executes its local log, syncs those events, durably marks its disk `events-incomplete`, and stores the transfer (`EventWait`). It fetches the rest later.

Storing a transfer thus never lowers the number of disks that hold an event or can emit it.

| Option | Result in the simulator |
|---|---|
| Store once all peers have answered | Sales resume, but a consumer gets 410 for events that are intact on the leader's disk. |
| Store after the timeout, without executing the local log | An event that only the receiver's unexecuted log had becomes unavailable. |

**Tests.** `FeedScenarioTests`: `salesResumeWhileOnlyAnUnreachableReplicaHasTheEventsOfATransfer`, which was expected to fail, `aTransferThatSalesNeedFirstEmitsTheEventsThatOnlyItsLogHas`
and `eventsThatWereUnreadableAtTheStartAreServedOnceTheErrorEnds`. The rule about a stopped replay has no scripted test.

**Cost.** Until the stopped replica returns, those events are on fewer than a majority of the disks, and their reads wait.
