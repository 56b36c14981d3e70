# Damaged details took a replica out of every quorum

**Found by** a model-run review of the project's own records. A model-run test of storage then damaged a majority.

**Symptom.** A replica that found damaged booking details stopped voting, although its log was intact. With one damaged byte in different details on each of three
real replicas, the cluster stopped, although every record had two intact copies.

**Cause.** Any damage discarded the whole state and made the replica stale, and such a replica serves no peer. Its repair reads all details of its peers, which exposes their damage too.

**Fix.** A damaged file of details is handled like [an unreadable one](durability-read-outage-stops-cluster.md), without the first wait of 10 s.

- The replica keeps its log, its vote and its state, and transfers only that file. No command reads details, so no outcome depends on them.
- It reports no complete copy meanwhile, so `status --wait` waits, and no peer skips because of it. That is `damagedReplica` in the Spin model.
- It does not begin while a peer fetches its state.
- A refused request for details is split in two. Without that, each peer refused the one request that contained its own damaged record.
- A batch of reads that are all skipped is refused, because the HTTP API repeats skipped reads on the same replica.

The same three real replicas now sell at once, and are complete after 7 s.

**Tests.** In `DiskScenarioTests`, `replicaWithDamagedDetailsVotesDuringItsRepair`, `majorityWithDifferentDamagedDetailsRepairsItself` and
`bareMajorityWithDamagedDetailsSellsAndIsNotComplete` fail without the fix. The simulator's checker allowed a skipped read if a repair began during it, and now also while details are known to be damaged.

**Cost.** The repair begins 2 s later for each lower replica id, and after any transfer that the replica serves. Meanwhile `/readyz` fails, as before.

**Open.** A start that finds the damage still makes the replica stale: `replicaThatRestartsWithDamagedDetailsVotesDuringItsRepair` is expected to fail. Changing that would weaken
the rule for a restart with a damaged disk, and was not tried. A repair does not reuse the intact records of its own damaged file, so two damaged replicas of three
sell, but are complete only once the third runs. A single replica still needs a backup.
