# A delayed repeat was applied twice

**Found by:** a model-run test of retries, on real processes.

**How it showed:** An extension was repeated 5 s into its retention of 10 s, while a majority was paused for 9 s. It ran
twice.

**Cause:** One number was both the deadline and the end of the retention. A repeat has a later deadline than the first call,
so no choice of that number lets the first result outlive it. The default retention also equalled the request timeout, so a
result had just expired when its call timed out. At the memory limit, a lookup lost its deadline, and so did not extend the
retention.

**Fix:** The unused high bits of the deadline field now state how long the result is kept after the deadline (`Deadlines`),
from state-machine version 4. With a caller's request id, the client asks for twice the retention, and its deadline is the
request timeout. A command executes only before its deadline, so this holds however low the estimate of log time is. The
default retention is the request timeout plus a minute. HTTP uses a deadline of 30 s and 630 s more. A lookup is a flag
beside the deadline. A fixed long retention for every command was rejected: results take 50 bytes each.

**Test:** `DeduplicatingStateMachineTests.extraRetentionKeepsTheResultButDoesNotDelayTheDeadline` and
`lookupWithADeadlineExtendsTheRetentionAndExecutesNothing`; `ClientOverTcpTests` and `RetryTests` check the fields that are
sent.

**Cost:** A result under a caller's id is kept for 150 s instead of 10 s by default, and about twice as long with an explicit
retention. Commands without one are unchanged. Replicas of commit 8a3e90a refuse the new field with `DEADLINE_TOO_FAR`, so
they must be upgraded before their clients. Clients of that commit work, and keep the bug. Speed was not measured.
