# A replica with a gap and a full disk withheld a vote that the majority needed

**Found by** a model-run check of the fix for [a log that fills the disk](gap-log-fills-disk.md), on real processes.

**Symptom.** Of three replicas, one was catching up or had hung syncs. Once the disk of the one with a gap became full, it stopped
taking entries, and sales stopped but for a moment every 20 s.

**Cause.** It counted every peer that answered as a complete copy as part of a majority without itself, although that peer committed nothing.

**Fix.** A peer counts only if it has synced and committed an entry after the commit index of one to two seconds earlier. Even an idle
cluster commits several entries a second, so this also ends the pause if a peer hangs during it.

**Test.** `SlowTransferScenarioTests.replicaWithAGapAndAFullDiskVotesBesideAPeerWhoseDiskHangs` fails without the fix, in both orders.

**Cost.** Sales can pause for about 2 s if a peer hangs while this replica waits to skip. Beside peers that lag by more than a second, its log goes on growing.
