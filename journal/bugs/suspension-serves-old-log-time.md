# After a suspension of all machines, the first commands ran at the old log time

- **Found by** a model-run test of the core.
- **Symptom.** A hold that had expired during the suspension could be purchased just after it.
- **Cause.** A suspension stops the monotonic clock. Log time stepped only after two rounds had confirmed the wall clocks, and the leader served meanwhile.
- **Fix.** When its own wall clock jumps ahead, the leader accepts no proposal and confirms no read until a majority has answered and any step is taken. Every replica ticks before its next task after such a jump. The first version did that only on the leader, and a follower's old reading then refuted the jump.
- **Limit.** A suspension of under a second is corrected at 1%. One that stops the leader's wall clock too is noticed only by the followers' clocks, as before.
- **Test.** `ConsensusScenarioTests.commandThatArrivesDuringASuspensionRunsAtTheCurrentLogTime` fails without the fix.
- **Cost.** A jump of only the leader's clock delays requests by one round. One reading of the wall clock for each task. Neither was measured.
