# Only independent states are witnesses

**Problem.** The comparison of digests counted replicas. Model-run tests showed three consequences on real processes: a copy of a diverged state outvoted the only
correct replica, a restart erased the evidence of a divergence, and a bare majority never detected one.

**Decision.** Each state has an *origin*, the replica whose execution produced it, and every comparison counts origins. `DigestVotes` holds the rules for voters and readers.

| Option | Result |
|---|---|
| Refuse a transfer from one source | Rejected: a bare majority with one gap would stop. |
| Withhold a copy's digests until it is confirmed | Needs no new bytes, but two copies of one source never learn that they agree, as when one replica grows to three. Used only toward readers. |
| Repair on a majority of origins alone | Rejected: with a source and two copies against two correct replicas, three of five would discard their logs at once. The agreeing replicas must also be a quorum; otherwise the others only refuse requests. |
| Store the origin in the manifest | Exact, but it changes checkpoints, backups and archives, and a confirmation would wait for the next checkpoint. An empty file that names the index precedes the transfer's commit instead. |
| Make a start wait for the peers' digests | Not needed: a peer sends them first on each connection, and the start needs that peer's later messages, or the grace period, to serve. |

**Wrong guesses.** A copy at first waited for the next periodic digest. Two of some thousand simulated runs then injected a fault before it, and ended in a tie; in one, both followers were
copies of the leader. A copy now requests its confirmation, and among voters of one origin a plain quorum decides.

The digest that a start requests was at first skipped by the requester itself, because two digests of its replay were still running. It now waits for them.

**Cost.** One byte in a lease offer and in a copy's digests, from version 8; a cluster of version 7 still counts copies. One directory sync before a transfer from one source is stored.
A start whose checkpoint no peer has a digest of makes every replica hash its images once.

## Ties

Two executions that differ have no majority: two running replicas of three, or a source and its copy against the third. Nothing in their states says which is right, but a fault of the hardware does
not repeat. So `DisputeResolver` has each of them execute its log again from its stored checkpoint.

| Option | Result |
|---|---|
| Keep the last agreed checkpoint beside the stored one | Rejected: it holds erased details and disk space, and needs a second manifest and a second limit on the log. |
| Compare a checkpoint's digest before it is stored, and pause it on a difference | Chosen. The stored checkpoint then is the last agreed one. It is done only while exactly two origins report, so a healthy cluster is unchanged. |
| Reload through a rejoin, as after a read error | Rejected: its planner may choose a transfer, by which the correct replica would copy the wrong one. |
| Repair the replica that turns out to be wrong | Rejected: it would lose its vote, which a bare majority needs. It deletes its events and loads once more instead. |

A digest of all bytes is now also compared with the maintained one. That proves a flipped bit without any peer, but only in a line that was not written since the previous snapshot: a first trial
inverted a bit of a new booking, and the maintained hash, which is computed at the snapshot, included it.

On real processes with two of three running and a state of a few kilobytes, the wrong answers ended 2.1 s after the digest, and both replicas refused requests for under 0.1 s. A large state takes as long as a restart.
A tie remains if the error is in the stored checkpoint, because the third replica had been silent for under 3 s or the other digest came late, or if the fault repeats.
