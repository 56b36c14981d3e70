# Exchanges to a class with seats and berths are refused until the upgrade is finalized; not fixed

**Found by** a model-run test of [the fix that keeps the kind](rail-move-refuses-class-with-both-kinds.md). Before `upgrade finalize`, such an exchange gets 400 where 0.3.0 accepts it, and a move gets 503.

**Cause.** The line excludes the coaches of the other kind, which needs version 8, and the code that resolves names does not know the cluster version.

**Why it stays.** Sending the line without that mask restores the former fault, in which a berth silently becomes a seat. The refusal changes nothing, ends with the upgrade, and does not affect an exchange that names the class.
A fix would pass the version through every `OperationSubmitter`, and add it to the Java client's handshake. It was not attempted.

**Test.** `SinceVersionTests.excludedCoachesNeedVersion8` checks the refusal.
