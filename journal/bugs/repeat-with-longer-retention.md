# A repeat with a longer retention than the first call can apply twice (open)

**Found by:** a model-run check of the fixes to retries, on real processes.

**How it showed:** A hold was extended with a retention of 2 s, and the replicas then paused for 8 s. A repeat after 1.5 s with
the default retention extended it again, in 2 of 3 runs.

**Cause:** The first result is kept for [twice its retention](retry-repeat-delayed-past-retention.md) after its deadline. That
covers a repeat whose deadline is at most that retention after its call. This repeat's deadline was its request timeout of 10 s.

**Why it is open:** The repeat cannot know the first call's retention, and the first call cannot know the repeat's timeout. The
only safe lifetime for every pair is the longest deadline, 14 minutes. At 50 bytes each and 200,000 commands/s, that is 8 GB of
results, and a short retention exists to avoid them. Keeping a result for one more request timeout would cover clients with equal
settings only; it was not implemented. A repeat with the same retention is safe under any settings.

**Test:** `ClientOverTcpTests.repeatWithALongerRetentionCannotExecuteAfterTheFirstResultHasExpired` is expected to fail.
