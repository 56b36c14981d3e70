# A withheld step was taken when the only correct clock stopped

- **Found by** a model-run test.
- **Symptom.** Two of three replicas rebooted with clocks 36 hours ahead. Log time stepped once the third was killed, and a paid booking was gone.
- **Cause.** The rebooted replicas had seen no jump, so they wrote no `clock-jumped`.
- **Fix.** They now [learn of it from their peers](fixes2-rolling-restart-takes-withheld-step.md).
- **Test.** `ClockStepTests.replicasThatRestartOneByOneWithWrongClocksLearnThatThereWasNoOutage`.
- **Cost.** None.
