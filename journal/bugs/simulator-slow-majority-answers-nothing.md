# A slow majority beside a hung disk answered no probe for 60 s (open)

- **Found by** the simulator: seed 52002801, the only failure among 25,000 at commit 7605447. It was not shown on real processes. Before the check of persistent
  faults existed, the seeds 41,000,001 to 41,100,000 had all passed, at commit 3843bff.
- **Symptom.** Seven replicas, one with a hung disk and the others slow. The leader stayed and commands kept committing, but the progress check did not get the results
  of both a command and a read within 60 s. No safety check failed.
- **Cause.** Not established. The followers were 1.8 s of log time behind the leader. A read waits for a commit that is at most 250 ms old, and fails after 4.5 s,
  so reads may never fit if a commit takes about two seconds.
- **Fix.** None was tried yet.
- **Test.** `SimulationTests.slowMajorityBesideAHungDiskAnswersRequests` is expected to fail. Any change to the simulator's draws can make this seed pass without a fix,
  so it needs a directed scenario first.
