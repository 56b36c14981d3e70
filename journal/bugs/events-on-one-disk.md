# Events of the change feed were on one disk only

**Found by** simulator seed 72 of commit 5c9fa5ab: one flipped bit, and the consumer got 410. The checker was first loosened
to permit this; it is strict again.

**Cause.** A stored transfer replaces the checkpoint and the log from which a replica could emit events, and only its source
had to have them. Two replicas that transferred from the third left one copy until they had fetched it.

**Fix.** A transfer is stored only once its events are durable on a majority of peers, or on the replica itself. Every event
below a stored checkpoint is then on that disk or on a majority, and the skip point's argument covers the rest: a gap closes
only by such a checkpoint, so any intact majority has each event or can replay it.

- The peers confirm during the transfer, so with a majority of current peers it waits for nothing.
- Otherwise the replica fetches its events first. It votes and serves meanwhile; only `complete` is later.
- If no page arrives for 5 s, the transfer yields to a replay, where one is possible.
- A stale disk does not wait, since it loses nothing more. The file `events-incomplete` keeps it from confirming events, and
  from taking its own gap as evidence that no majority has them. Before, it and one peer with a gap agreed that both were complete.

| Rejected | Why |
|---|---|
| Skip only once a majority has the events | Puts a sync of the feed before the vote, and misses transfers without a skip. |
| Always fetch the events before storing a transfer | Adds 45 bytes a missed command to each rejoin, and up to 4 GiB before an empty disk votes. |
| Replay the local log for its events before a skip | Delays the vote, and misses the entries that only the source has executed. |
| Count a file that is unreadable at the start as a loss | Read errors hit majorities, and then no replica could decide that the entries before an upgrade have no events. |

**Cost.** A log that can neither skip nor continue, as without a leader, votes only after the transfer, and so after that fetch.

**Tests.** `FeedScenarioTests`: `eventsSurviveTheLossOfTheOnlySourceOnceTwoTransfersAreStored`,
`aTransferYieldsToAReplayIfItsSourceHasLostTheEvents` and `aReplacedDiskIsNotCompleteWhileAnUnreachableReplicaMayHaveItsEvents`.

The changed timing also exposed a transfer that never failed: it had omitted details, and waited for entries that the peers had
discarded, while each save of its progress restarted its timeout. A complete download is now saved once.

A peer whose packets are dropped stays connected, and times out in each search. That kept a replica incomplete although a conclusive majority
lacked the events, as before an upgrade, in 5 of 600 seeds with `--upgrade`. Such a majority now decides regardless of the other peers.
