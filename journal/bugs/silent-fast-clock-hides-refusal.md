# A leader waited for a step without saying so

- **Found by** the simulator.
- **Symptom.** After a restart with three of five wall clocks ahead by different amounts, one of those replicas fell silent. Requests waited, and `status` said `STALLED` without naming a clock (seed 6451 at commit 46fde2e9).
- **Cause.** The leader reported `CLOCK_UNSYNCHRONIZED` only while no majority might be ahead. The silent clock still counted for that, but could never confirm the step.
- **Fix.** It also reports that state after 5 s of waiting for a step.
- **Test.** `ClockStepTests.leaderRefusesRequestsIfAClockThatItsStepNeedsFallsSilent`.
- **Cost.** None.
