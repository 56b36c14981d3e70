# A replica and its copy both voted

**Found by** a model-run test of the environment. It started a copy of a replica's directory beside the original, and then
partitioned the cluster. Both sides had a majority, and each sold the same 10 seats.

**Cause.** Peers took every new process id for a restart, even one that they had already replaced. Only `replace` fenced.

## The fix

The member table, which already fences replaced machines, now also holds the highest *claim* to each replica id.
[docs/consensus.md](../../docs/consensus.md#one-process-for-each-replica-id) states the rules. They reuse the argument of
[fencing](../fencing.md): a process with an untrusted disk counts only after a majority of the *others* has answered it,
and those answer only once they have stored its claim. Too few remain to complete a quorum with the original.

| Option | Why not |
|---|---|
| Remember superseded process ids | Lost at a restart, and unknown to a peer that never saw the newer process. |
| A new generation for a copy | The certificate names the generation, and a replica cannot issue one. |
| A claim only for copied and empty directories | A block-level image looks intact. So every start claims, and one that is found stale claims again. |
| Peers store every claim before they send | Each restart of a follower would stall the leader for two syncs. Only a new epoch is stored. |
| Take over as soon as the process starts | Two of three replicas that start once on an unmounted volume would make their real disks stale, and stop the cluster for good. So a takeover waits for a leader, or for all answers to a copy. |
| A superseded process always exits | A rolled-back disk looks the same, and must rejoin with no operator. A process exits only if the higher claim names it as its predecessor, which proves that two are running. |

[`fence.pml`](../../consensus/model/fence.pml) was checked before the code was written. It is safe for three replicas with
two restarts and three takeovers (69,244 states), and for five with one and two (399,567). Each of these variants has a
violation: no new epoch for a copy, an answer before the store, a copy that keeps its earlier answers, a superseded disk
that stays intact, and a majority that includes the newcomer.

The first code took a second claim when a copy was then found outdated. That was safe, but cost a second `INCARNATION`
entry, which an existing test noticed.

## What no protocol can close

Take replicas 1, 2 and 3, and a block-level image of 2 that holds every counter that 3 has seen. Cut 1 and 2 off from 3, and
start the image beside 3. Replica 3 and the image have exactly the disks and messages of this run: 1 crashes, and 2
restarts. There the two intact disks must elect a leader. Replicas 1 and 2 have those of a run in which 3 crashes, and must
go on too. So both sides sell. `BLOCK_LEVEL_CLONE` is that variant of the model. It needs an image that no reachable
peer can show to be old, and a partition that begins before any replica of the original's side has heard of the image's
start. It is the undecidable case of a rollback, with the original still running.
`DuplicateScenarioTests.currentBlockImageBehindAPartitionCompletesNoQuorum` shows it, and is expected to fail.

Likewise, duplicates of two different replicas at once can answer for each other's originals. To them and to the rest,
that is a run in which both originals are gone.

## Tests and cost

The simulator now runs the real `MemberTable` in every seed. `DuplicateScenarioTests` adds a second machine for one id, from
an empty directory, a copy or an old image. `MemberTableTests`, `PeerTransportTests` and `ClaimTests` check the parts.

- The hello and `members` (version 2) carry the claims. Version 1 stays readable.
- Every start writes `members` before its first message, which takes two syncs.
- A takeover makes each peer hold its messages for two syncs, and a copy probes twice. None of this was timed.
- A duplicate that starts by mistake is [refused](duplicate-stops-cluster.md) while the original is connected. Otherwise it
  ends the original, and if a third replica of three is down, sales stop until that returns.
