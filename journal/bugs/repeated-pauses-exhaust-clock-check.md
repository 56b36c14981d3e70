# Repeated pauses ended the wait for the clocks

- **Found by** a model-run test of the fix in `paused-election-old-log-time.md`.
- **Symptom.** With six pauses around an election after an outage, expired holds sold in 2 of 12 runs.
- **Cause.** The restart after a pause counted toward the rate limit for a jumping clock.
- **Fix.** `ClockCheck.restartCheck` has no rate limit. It applies only to a pending wait, and only a pause of over a second causes it.
- **Test.** `LogTimeTests.repeatedPausesDoNotEndTheWaitForTheClocks`.
- **Cost.** Two rounds of messages after each such pause.
- **Not reproduced.** On an overloaded machine, that test found the replicas not ready 60 s after the pauses three times, and kept no logs. It did not recur in 24 cycles of
  the same script at commit 18c5dd31, nor in 26 at 07f616c2 and bbe50890, at load averages of up to 100 on 32 cores. The cause is unknown.
