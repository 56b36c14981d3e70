# `HEAD /v1/export` stalled imports

- **Found by** a model-run test.
- **Symptom.** A `HEAD` every 5 s delayed `cinnabar departures` by 14 s, and an import by minutes.
- **Cause.** A response that was not sent to its end left its scan open for 30 s. Exports and lists of departures shared four snapshots.
- **Fix.** A read with the page index -1 ends a scan. A replica sends it to itself when it abandons an HTTP response, and when a binary connection closes. Each kind of scan has its own queue and limits, so slow exports delay no import.
- **Rejected.** Starting no scan for `HEAD`, which would cover neither a closed connection nor slow exports.
- **Tests.** `ReadBoundsTests.aResponseWithoutABodyEndsItsScan`, `aScanEndsWithItsConnection`, `SnapshotScanTests.stalledScansDelayNoOtherKind`.
- **Cost.** Up to eight snapshots in place of four. A Java export does not survive a reconnection; it fails as transient.
