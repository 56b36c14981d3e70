# A clock that kept crossing the step threshold delayed the step of a majority

- **Found by** a model-run review of the clock check, and reproduced on real processes.
- **Symptom.** Two of three wall clocks jumped by 30 s, as after a suspension, while the third alternated between 0 and 2 s ahead of log time.
  A hold of 10 s was then purchased in 3 of 3 attempts, and in 0 of 3 with a steady third clock.
- **Cause.** Each clock that newly was over 1 s ahead restarted the one confirmation round of all clocks. The wait for the step then timed out.
- **Fix.** `LogClock` keeps that round for each clock. Any majority steps log time if each of its clocks is still ahead after all of them were seen ahead,
  which was the rule before too. The same run now sells in 0 of 3 attempts. The Spin model has no clocks.
- **Test.** `LogTimeTests.clockAtTheStepThresholdDoesNotDelayTheStepOfAMajority` fails without the fix.
- **Cost.** None.
