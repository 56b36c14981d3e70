# Damaged details take a replica out of every quorum

- **Found by** a model-run review of the project's own records.
- **Symptom.** A replica that finds damaged booking details stops voting until a transfer has replaced its state, although its log is intact. The cluster tolerates one failure less meanwhile.
- **Cause.** Every repair marks the replica as stale, because it no longer holds all that it acknowledged: the entry that carried the details may have left its log.
- **Open.** No fix was tried. Voting during a repair changes the rules that keep acknowledged sales safe, and fetching only the lost details needs a new recovery route.
- **Test.** `DiskScenarioTests.replicaWithDamagedDetailsVotesDuringItsRepair`, expected to fail.
