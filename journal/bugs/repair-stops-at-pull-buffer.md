# A repair under load never ended once it had omitted details

- **Symptom.** In a simulator seed with distant sites, a diverged replica received the whole state, failed 20 s later with "no peer has sent anything",
  and started over, again and again.
- **Cause.** A repair suspends the log, and buffers every entry after its snapshot, up to 112 MiB. A transfer that has omitted details must store a
  later state instead. If that state lay beyond the buffer, execution stopped short of it. At peak that takes a transfer of about 8 s.
- **Wrong guess.** That the peers had discarded the entries, so that failing early would help. They had, but only after the buffer had filled.
- **Fix.** Executed entries up to the omission point leave the buffer, since the log will continue after that point anyway.
- **Test.** `TransferProgressScenarioTests.repairReachesAStateWithoutOmittedDetailsBeyondItsPullBuffer`.
