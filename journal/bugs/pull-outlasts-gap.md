# A replica kept pulling after its gap had closed, and the majority did not commit

**Found by** the simulator, seed 170081622 (`PROGRESS`), the only failure of 100,000 at `94dad88f`. It fails at `b7106cc5` too.

**Symptom.** Two of five disks were erased. The three others elected a leader, but committed nothing for 60 s.

**Cause.** An erased replica had skipped to index 88 and reported it as committed, while no peer could serve it. A replica with a gap began to pull that entry while it planned
its route. Its gap then closed, and a planning replica without a gap never evaluated its pull again. So it went on telling the leader to send it no entries.

**Fix.** `Rejoin.poll` evaluates every pull that has begun, which hands over to the leader.

**Test.** The seed is in `regression-seeds.txt`, and fails without the fix. It costs nothing.
