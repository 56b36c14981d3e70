# A transfer suspended a log that the majority needed

**Finder.** The simulator, seed 150009353.

**How it showed.** Of three replicas, the leader's disk hung. Another restarted 1,488 bytes of log behind, with the route forced
to a transfer. That moved 215 KB of 1.1 MB in 60 s, and nothing committed meanwhile.

**Cause.** `Rejoin.plan` suspends a log without a gap until its transfer ends, or until it skips. A log within the leader's tail
cannot skip, nor can one that holds the skip point.

**Fix.** When no commit has been seen for one to two seconds, a running transfer resumes the log, if the leader's tail reaches it or
the peers have a missed log that is no larger than the missing state. A longer log stays suspended, since the transfer ends sooner.
So does a log that awaits a repair. The rules of voting and skipping are unchanged: Raft could always install a snapshot
beside a log that replicates, so the Spin model is unchanged too.

**Cost.** After such a stall, the replica receives the missed log as well as the state, and stores new entries during the
rest of the transfer.

**Tests.** `TransferProgressTests.logWithinTheLeaderTailResumesWhenCommitsStall` and `shortLogIsPulledOnlyWhenCommitsStall`;
the seed, in `SimulationTests`, passes with this fix alone.

**A regression.** A model-run check showed that with `--route transfer` at 0.6 to 1 MB/s, a resumed tail of several MB delayed heartbeats and lease offers. Transfers failed
repeatedly, and the first sale took up to 69 s instead of 36 s. A log within the leader's tail now resumes only if it lacks at most 2 MiB. That counts the padding of sectors, so 1 MiB excluded 3,000 small entries. This has no unit test, since the
test network has no shared connection.

Above that limit, sales waited for the transfer as before: 38 s with 2.8 MB missed, against 5 s with the default route. A longer tail is now pulled on the bulk streams until
2 MiB are left, if it is no larger than the missing state (`longLeaderTailThatIsSmallerThanTheStateIsPulledWhenCommitsStall`). That was not timed with real processes.

**Open.** With a tail that is also larger than the missing state, sales wait for the transfer, which on one link ends sooner than a pull would.
`TransferProgressTests.longLogWithinTheLeaderTailResumesWhenCommitsStall` is expected to fail. Below 2 MiB, one transfer still failed at 200 kB/s.
