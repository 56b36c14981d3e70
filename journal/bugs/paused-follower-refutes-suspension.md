# A paused follower refuted a suspension with its old clock reading

- **Found by** a model-run check of [the fix for suspensions](suspension-serves-old-log-time.md).
- **Symptom.** The leader's machine was suspended while the followers were paused with running monotonic clocks. Of 40 expired holds, 10 were then purchased, although every wall clock was right.
- **Cause.** After a plain pause only a leader ticked before its next task. A follower could answer the new round with the wall time of its last tick.
- **Fix.** Every replica ticks before a task if its wall clock has advanced by over 50 ms since its last tick.
- **Test.** `ConsensusScenarioTests.pausedFollowersDoNotRefuteASuspension` fails without the fix.
- **Cost.** A follower whose core thread is behind ticks up to 20 more times a second; not measured.
