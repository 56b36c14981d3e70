# Every transfer asked the same hung peer for its state

**Finder.** The simulator, seed 150083408.

**How it showed.** Of five replicas, two had hung writes. Two others restarted, and only a hung peer claimed the entries that they lacked.
Their transfers failed with "no peer holds the snapshot", although the leader had a state. Nothing committed for 60 s.

**Cause.** If its marker does not commit, `LeaseClient` asks one peer for its current state. It always chose the highest commit index,
which a hung peer reported: 221, against the leader's 220.

**Wrong guess.** The suspended log was not the cause. With only [that fix](transfer-suspends-needed-log.md), the seed fails with
the same fingerprint.

**Fix.** A request that yields no offer counts as a failure of that source, as a fetch that times out does. Among the peers that are ahead of the
local log, the one with the fewest failures is asked, and the commit index breaks ties. `SnapshotBounds` still limits how old a snapshot may be.

**Cost.** The snapshot may be older than another peer's, which leaves more log to pull. A hung peer that has not failed yet can still cost one
transfer of 3 s, and a stalled replay of 20 s after it.

**Tests.** `TransferProgressTests.peerThatOffersNoSnapshotIsNotAskedAgain`; the seed, in `SimulationTests`, passes with this fix alone.
