# A history has an identity

## Problem

`force-vote` and a return of all replicas to older copies continue the log from an earlier entry, and use indexes and terms again. Model-run tests then
brought one disk of the abandoned history back. It erased acknowledged sales on all replicas, sold seats twice, supplied other passengers' details or
crashed its peers; see the `fork-*` files in [bugs](bugs). Every comparison of two logs, in Raft, recovery, readers and `salvage`, used only indexes and terms.

## Design

The rules are in [the manual](../docs/consensus.md#forks) and in the package documentation of `consensus`. The decisions behind them:

**A lineage is a set of facts, not a list to match.** Each committed term contributes its first entry's index, term, log time and id, and the term of the entry
before it. Two lineages conflict only if two facts contradict each other. So a lineage may lack terms, as after an upgrade, after lost metadata, or when
a checkpoint reached the disk before the metadata. A prefix test of lists would call each of those a fork. The same predicate works without ids, on log times, which gives
version 7 partial protection, and it compares a single checkpoint or entry. The id has 64 bits, since it only has to differ from those of the same term and index.

**One gate, in the hello.** A hello is already repeated ahead of the next message when it changes. Comparing lineages there covers appends, votes, pulls, leases,
details, events, digests, claims and tombstones at once. A preceding point in each message would have changed a dozen encodings, and left each later
message type to remember it. Readers have no repeated hello, so their frames carry the last term, and the side with the longer lineage finds the conflict.

**A replica adopts a peer's lineage before its data.** An empty replica is a prefix of both sides, and could take entries from one and a membership from the other. Adopted
knowledge is also a hazard: after a forced vote, a survivor that had only *heard* of lost entries would refuse the new leader for ever. So a restart forgets
it, unless stored data depends on it. A model's reading of the code showed that this still blocked a survivor that had just adopted a membership, or that was not restarted.
An intact replica that knows of a force now gives up the part beyond its log for a peer that continues that log. A unit test shows this; the Spin model omits it.

**The replica restarts its server, in the same process.** A repair by transfer would have kept the abandoned membership, table of members, readers and events. Moving every
file away leaves the well-tested start on an empty disk. An exit would have needed a service manager.

**`upgrade finalize` forces no election.** Every new history begins with an election, and so with an id. Any later fork therefore contradicts an older term without one.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A stale replica has caught up once `verifiedIndex >= joinIndex` | A test with a longer committed log still confirmed it, because a skip point below its commit index counts as verified. | The leader's log must reach the replica's own commit index. |
| No replica adopts the lineage of a stale peer | In 1 of 12 seeds an intact replica became stale. Our reading is that an empty one relayed the abandoned history's claims. | A stale replica adopts any peer's lineage. 120 of 120 seeds then passed. |
| Only a quorum of the own membership proves a fork | An empty replica that met an added voter first took its membership, in which the real voters were no quorum. It never rejoined. | A replica that started empty yields to any side that commits. After a restart in that state it needs an operator. |
| The hello alone | With restores over existing files, 36 of 150 seeds crashed, hung or answered wrongly. The directory itself held both histories, and its metadata named one. | A start compares all metadata generations, the checkpoint and both ends of each log file. 300 of 300 seeds pass. The scan runs only for a copy with several generations, so neither a crash nor a clean copy pays for it. |
| Refusing a forked peer entirely | The Spin model showed that the refused holder of the sales could no longer expose an abandoned block-level image by its counter. That image and a lagging replica elected a leader. | A forked voter with the later log time counts as a refusal. |
| A disk that ends before the 1,024 kept terms counts as forked | A model-run test kept one replica down for 1,040 terms. It then completed no majority, and later moved its intact data away. | Missing terms are no conflict. An id's lowest bit says whether its leader had caught up since its start. Such terms begin no fork, and are dropped first. |

The refusal by a later history costs availability in one case. If the abandoned history has the later log time, as after a wrong clock, its block-level image blocks the election of restarted replicas until
an operator stops it. Log times never decide which data is discarded.

## Cost

In the simulator, 60 kills of the leader took a median of 7.2 ms until the next reply, instead of 5.6 ms at version 7. The difference is one commit and one write of the metadata,
so it grows with the round trip and the sync time. It was not measured on real processes. A term adds 40 bytes to the metadata, to each hello and to a reader's heartbeat, up to 41 KB.
The abandoned files need their disk space until the next purge.

## Tests

`ForkScenarioTests` runs two simulations with one seed, which yield the two sides, and moves disks from one to the other. With the comparison switched off, 18 of its 23 cases fail. Every other
simulation now reports a refused hello as a violation, which would show a false fork. `consensus/model/fork.pml` abstracts Raft to the side of each replica's log, lineage and membership;
it has 2,946 states, and each of six weakened rules breaks it.

## What remains

A disk that is a *prefix* of the current history is no fork. A block-level rollback or a forced old copy, beside a lagging replica and with every holder of a sale unreachable, still has the disks and
messages of a legitimate majority. So does a removed voter that never learned of its removal. The lineage only limits the damage: the returning holder is not spliced into the
new history, and its files remain for `salvage` until the next purge. We considered refusing `force-vote` while a leader answers. It would not help, since a forced disk that hears a leader catches up anyway.

Backups store no lineage, because a restore creates a new cluster id. An archive stores only entries, so the archiver compares its last one by index, term and log time.
