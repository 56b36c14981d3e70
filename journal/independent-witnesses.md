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

**A wrong guess.** The digest that a start requests was at first skipped by the requester itself, because two digests of its replay were still running. It now waits for them.

**Cost.** One byte in a lease offer and in a copy's digests, from version 8; a cluster of version 7 still counts copies. One directory sync before a transfer from one source is stored.
A start whose checkpoint no peer has a digest of makes every replica hash its images once. With three replicas, a diverged state and its copy now tie with the correct one, and answer wrongly until an operator replaces them.
