# A clock error of 3 s deleted paid bookings

- **Found by** a model-run test.
- **Symptom.** Two of three wall clocks were a year ahead for 3 s, or a single replica started once with such a clock. A departure retired, sales stayed closed, and `status` reported health.
- **Cause.** `LogClock` took any step that a majority of wall clocks showed.
- **Fix.** A large step is withheld until the clocks are corrected or an operator confirms it; see [the design](../limited-clock-steps.md). `status` warns when log time is over 15 minutes ahead of a replica's clock, and fails if that holds for a majority. Reporting it as each replica's own state was undone: `status --wait` then never ended beside one slow clock.
- **Test.** `ClockStepTests`, and `ClockScenarioTests.yearThatAllClocksJumpIsWithheldUntilItIsConfirmedAndThenWarnedOf`.
- **Cost.** A long outage or suspension needs `confirm-time`.
