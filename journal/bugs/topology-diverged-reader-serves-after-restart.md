# A reader that restarted during its repair served its diverged state

- **Found by** a model-run test.
- **Symptom.** It loaded the marked checkpoint, reported ready, and answered 404 for an acknowledged sale.
- **Cause.** A reader kept the need for a repair only in memory.
- **Fix.** Readers share the start of [voters](known-restart-forgets-divergence.md): they repair at the marker, and compare the loaded checkpoint.
- **Test.** `ReaderScenarioTests.readerThatRestartsDuringItsRepairDoesNotServeItsDivergedCheckpoint`.
- **Cost.** None.
