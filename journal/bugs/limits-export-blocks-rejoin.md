# Slow exports made their replicas refuse every transfer

- **Found by** a model-run test.
- **Symptom.** While both sources served an export, each lease ended within a second, and the third replica never rejoined.
- **Cause.** An export's snapshot retains the undo logs of all later ones. The leases' limit counted them, and ended the oldest lease, which freed nothing.
- **Fix.** At that limit, the scans whose snapshots precede the oldest lease end first. Later ones free nothing, and stay.
- **Rejected.** Charging a lease only from its own snapshot on, which needs an account for each undo log.
- **Tests.** `SnapshotScanTests.onlyTheScansUpToAnIndexYield`, `LeaseTests.anEarlierScanYieldsBeforeALease`.
- **Cost.** Such an export fails, and must be repeated.
