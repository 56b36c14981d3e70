# A repeat with a longer retention than the first call applied twice

**Found by:** a model-run check of the fixes to retries, on real processes.

**How it showed:** A hold was extended with a retention of 2 s, and the replicas then paused for 8 s. A repeat after 1.5 s with
the default retention extended it again, in 2 of 3 runs.

**Cause:** The first result was kept for [twice its retention](retry-repeat-delayed-past-retention.md) after its deadline. That
covers a repeat whose deadline is at most that retention after its call. This repeat's deadline was its request timeout of 10 s.

**Fix:** Neither call can know the other's settings, so they share a constant. The deadline of a call with a caller's id is at
most one minute away, and its result is kept for at least its retention plus that minute. The bug was first left open because the
longest deadline, 14 minutes, was taken as given, and results that live so long take 8 GB at 200,000 commands/s. A bound of 10 s
would save more memory, but would fail calls whose timeout was raised to wait through a restart.

**Test:** `ClientOverTcpTests.repeatWithALongerRetentionCannotExecuteAfterTheFirstResultHasExpired` fails without the fix. The
fault workload needs results that expire within seconds, so `BlockingCaller` now states their former lifetime itself.

**Cost:** A retention below one minute keeps its result, of about 50 bytes, for up to a minute longer; the default is unchanged.
With a request timeout above one minute, a command with a caller's id that an outage delays for longer fails with
`DEADLINE_EXCEEDED`. Not measured.
