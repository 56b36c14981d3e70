# The simulator's checker missed a failed transfer

**Finder.** The simulator, seed 150092503. The replica was right.

**How it showed.** `READ_MATCHES_ORACLE`: "replicaId=5 skipped a read of details, although its transfer has not failed".

**Cause.** The checker inferred the failure from `isServing`, which it samples once a tick. A build with added log lines showed the order:

| Time | Event |
|---|---|
| 8.826 s | The read is skipped. The transfer fails with "no peer holds the snapshot", its state is discarded, and the rejoin is `RECOVERING`. |
| 14.5 ms later | A replay has caught up, and the rejoin is `SERVING`. |
| 8.846 s, 8.866 s | Both samples show a serving replica. |

**Fix.** `ReplicaObserver.onTransferFailed` reports that the state of a transfer is discarded. The checker requires that, or the start of a repair, within the same two ticks.
A replica that stops serving for another reason no longer passes, and a rejoin that still serves at any such failure is a violation.

**Cost.** None.

**Tests.** `SkippedReadCheckTests`, and the seed in `SimulationTests`. With this change alone the seed passes; without the call of the observer it fails with
its original fingerprint.

A model-run check found the replacement stricter except in one point: it read the rejoin's readiness, not whether the replica refuses requests. It now reads the latter.
