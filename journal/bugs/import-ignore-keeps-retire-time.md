# An ignored departure retired before its train ran

**Found by** a model-run test of imports. An edition moved a booked train by hours, and the answer was `ignore`. The departure kept its `retire_time`, which preceded
the new times, if its date was not imported or it had another `--feed-name` or none.

**Cause.** Only the departures of the import's own feed name and dates had their retire times updated.

**Fix.** Every departure that `ignore` keeps without a train is postponed by as much as its latest stop time grows. It keeps its margin, because the import's
`--retire-after` may not be its own.

**Test.** `AnswerTests.postponesTheRetireTimeOfAnIgnoredDepartureOfAnyDateAndFeed`.
