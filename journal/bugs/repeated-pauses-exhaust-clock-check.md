# Repeated pauses ended the wait for the clocks

- **Found by** a model-run test of the fix in `paused-election-old-log-time.md`.
- **Symptom.** With six pauses around an election after an outage, expired holds sold in 2 of 12 runs.
- **Cause.** The restart after a pause counted toward the rate limit for a jumping clock.
- **Fix.** `ClockCheck.restartCheck` has no rate limit. It applies only to a pending wait, and only a pause of over a second causes it.
- **Test.** `LogTimeTests.repeatedPausesDoNotEndTheWaitForTheClocks`.
- **Cost.** Two rounds of messages after each such pause.
