# A restored cluster took a large clock step for two days

- **Found by** a model-run test.
- **Symptom.** Two of three wall clocks were 36 hours ahead for 4 s in a running, restored cluster. A paid booking was gone.
- **Cause.** The restore's file confirmed every step into the following two days, also once log time was established.
- **Fix.** The file now only moves the start of the outage, so it has no effect while a process has run.
- **Test.** `ClockStepTests.restoreTimeAllowsTheFirstStepAndNoneWhileTheClusterRuns`.
- **Cost.** None.
