# A new timetable period loaded without its compositions

**Found by** a model-run test of imports. The next edition began on the day after the loaded dates, and its trains got the
trial coaches.

**Cause.** Only the inputs of departures that matched a train were compared, and the edition had none on the adjacent date.

**Fix.** `OmittedInputs` reads all departures of the feed name. `--train-column` and `--route-types` are recorded too.

**Test.** `OmittedInputTests.findsTheInputsOfADateThatTheEditionLacks`.

**Cost.** Two bits of the record.
