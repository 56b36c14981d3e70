# Log time runs fast while the leader's clock is slewed (open)

**Found by** a model-run check of the fixes to log time, on real processes. Commit 8a3e90a has it too.

**How it showed.** A preloaded library slewed the leader's clocks at 8.3%, as chrony does by default. Log time ran 7.2% fast, and
was 2.8 s ahead after 40 s. Holds expire that much early.

**Cause.** Log time advances with the leader's monotonic clock, which slewing changes too, and is corrected by at most 1%.

**Why it is open.** No fix was implemented. The leader could scale its clock by the rate of a majority's wall readings, but a growing
network delay makes those look slow as well. Each reading would first need an upper bound on its age, from the start of the round that it answers.

**Test.** `LogTimeTests.leaderWhoseClocksRunFastChangesTheRateByAtMostOnePercent` is expected to fail.
