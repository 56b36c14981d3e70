# Sweeps piled up behind a backlog, and delayed commands for another minute

- **Found by** the simulator: seed 52002801, the only failure among 25,000 at commit 7605447. It was not shown on real processes, whose window is 8 MiB.
- **Symptom.** Seven replicas, a round trip of 0.93 s and a window of 587 bytes, so the log carried about six entries a second. After the backlog of a stopped load
  had committed, every new command still timed out for 60 s. No safety check failed.
- **Cause.** The leader proposes sweeps by the clock, and so does each follower that has seen none for two seconds. Each joined the leader's queue. During the 110 s in
  which the backlog drained, they formed a second backlog behind it, and each new command waited behind that. The first guess, that reads never fit their timeout,
  was wrong: a trace of the refusals showed that the check never got as far as a read. The hung disk played no part.
- **Fix.** The leader's queue holds at most one sweep. It drops a follower's further ones, and defers its own, so that it omits no partition.
- **Tests.** `SlowLinkScenarioTests.noBacklogOfSweepsFollowsABacklogOfCommands` builds the backlog directly, and fails without the fix. The seed stays in `SimulationTests`.
- **Cost.** While the log is full, a sweep commits only once for each passage through the queue, so expired data is freed later. Not measured.
