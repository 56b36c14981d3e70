# A takeover that never voted made an intact disk stale

**Found by** a model-run check of [the fence](environment-cloned-replica-votes-twice.md), which introduced the bug. Two of
three replicas got a successor at once. Both heard the leader and claimed their ids, and neither could catch up. With the
predecessors' intact directories moved back, as the manual says, the cluster stayed down. Duplicates on empty directories
had the same effect.

**Cause.** Any higher claim made a disk stale, although its process may never have counted.

**Fix.** A superseded intact disk is treated as a copy. It probes again, claims a new epoch, and votes only if every peer
answers and none has seen a higher counter; a process that was confirmed has raised the counter by 2^32. A running process
has raised its own counter since its start, so the expected value is kept for each peer. For a peer that has not answered yet
it remains that of the start, and a late answer still exposes a rollback.

**Tests.** `ClaimTests.claimsWhoseProcessesNeverVotedLeaveAMajorityOfDisksUsable`, and
`diskIsStaleIfTheProcessThatSupersededItHasVoted` for the other side. `fence.pml` has the rule, and is safe for three replicas
(101,983 states) and for five (577,965).

**Cost.** None.
