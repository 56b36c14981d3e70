# One hung disk kept four intact replicas from electing a leader

**Found by.** A model-run test of durability.

**How it showed.** Four of five replicas restarted, while the disk of the former leader hung. It still reported a commit
index one above theirs. They alternated between replay and transfer from it, and sold nothing until it was killed.

**Cause.** `Rejoin.plan` took the peer's higher commit index for missing entries, although the local log held them
uncommitted. A replica that catches up does not campaign, so all four waited for a source that delivered nothing.

**Fix.** Without a leader, a replica whose synced log is as long as every peer's committed log neither plans a catch-up
nor continues a pull. A majority stores each committed entry, so every intact majority includes such a replica, and it
campaigns. The others vote while they catch up.

The simulator's runs now end with faults that persist (`PersistentFaults`): hung disks, cut links, slow syncs and long
round trips.

**Test.** `HungPeerScenarioTests.formerLeaderWithTheHighestCommitIndexBlocksNoElection` fails without the fix.

**Cost.** Such a replica applies the last committed entries only once there is a leader. It could answer no read before
that anyway.

**The simulator's check.** With persistent faults in every run, 5,000 seeds passed. With the backoff and the step-down for
stalled commits disabled, 37 of 300 failed. Its first version kept the clients running, and 2 of 600 seeds timed out on
slow disks although they had a leader that committed. With the load kept on, an independent model-run check saw
15 of 510 seeds time out. None had stalled: each committed 104 to 812 entries in 40 s, while 207 to 1,259 proposals
waited at the leader, whose window is a few KiB in the simulator. So the log must grow under load, and a sale and a read must
succeed once the load has stopped and its commands have committed.

**Not changed.** A hung replica still offers its log and state. A peer that chooses it as the only source of a transfer
waits up to 20 s for each attempt.
