# Repeated markers filled the leader's queue

**Finder.** The simulator, seeds 150032267 and 150074683.

**How it showed.** Seven replicas, some with hung writes, had a round trip of 940 ms. The log committed, but every command timed out. In the
last minute of the first seed, 504 of 561 entries were `SNAPSHOT` markers and 35 were `CHECKPOINT` markers.

**Cause.** A transfer proposes its marker every 100 ms until a peer offers the snapshot, and the hung replicas kept starting transfers.
The simulated leader's window admitted about nine entries a second, so `ProposalRouter` queued the copies ahead of the commands. It dropped queued copies
of commands and sweeps, but not of other markers. The production window of 16 MiB queues only under overload or while commits stall.

**Fix.** The leader drops any marker while an equal one is queued. That one is appended after the dropped proposal was made, so it serves both.

**Cost.** A hash lookup for each marker. Simultaneous requests for a checkpoint or a digest can share one entry.

**Tests.** `ProposalRouterTests.leaderDropsAMarkerOnlyWhileAnEqualOneIsQueued`; both seeds, in `SimulationTests`, pass with this fix alone.
