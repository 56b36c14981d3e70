# A rolling restart took a withheld clock step

- **Found by** a model-run test.
- **Symptom.** Two of three wall clocks were 36 hours ahead, and requests were refused. The replicas restarted one at a time, and log time stepped when the last one stopped.
- **Cause.** Only the processes that had known an established time could tell that there was no outage of all.
- **Fix.** A replica that refuses beside a jump records it in `clock-jumped`. That alone missed clocks that are wrong from their start, so a leader that withholds a step, and a follower whose clock demands it, now learn the fact too.
- **Test.** `ClockStepTests.replicasThatRestartOneByOneWithWrongClocksLearnThatThereWasNoOutage`, `ClockScenarioTests.restartOfAllReplicasDoesNotTurnAWithheldStepIntoAnOutage`.
- **Cost.** If a real outage follows such a refusal directly, it needs `confirm-time` from 15 minutes on.
