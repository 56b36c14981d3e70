# A restarted leader took a step that its running peers withheld

- **Found by** a model-run test.
- **Symptom.** Two of three wall clocks were 36 hours ahead, and requests were refused. The third replica restarted and led, log time stepped, and a paid booking was gone.
- **Cause.** The limit of two days applies if no process has run. A peer whose clock had jumped reported no bound, exactly like a restarted one.
- **Fix.** Such a peer now reports a finite bound that is too large to establish anything, which release 0.3 reads correctly too.
- **Test.** `ClockStepTests.restartedLeaderWithholdsAStepThatItsRunningPeersHaveSeen`.
- **Cost.** None.
