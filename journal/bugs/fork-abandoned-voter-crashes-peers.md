# One restored disk put all intact replicas into a crash loop

**Found by** a model-run test on real processes. After a restore from an abandoned history, both intact replicas exited 10 to 15 times in 20 s with "entry cannot follow".

**Cause.** Without a leader they pulled from the stale peer, which had the highest commit index. Its next entry had an earlier log time, which the log treats as a broken invariant.

**Fix.** The peer is refused in the hello. A stale replica offers no log, and Raft refuses a peer's entries that cannot follow its own instead of failing.

**Tests.** `ForkScenarioTests.minorityOnAbandonedDisksChangesNoAnswer` and `OtherHistoryTests.pulledEntryWithAnEarlierLogTimeIsRefused`.

**Cost.** See [the design](../history-identity.md), which also lists what failed.
