# A slow export filled the disk

- **Found by** a model-run test.
- **Symptom.** Two exports at 500 kB/s kept their replicas from collecting any details. After about 190 s all refused sales.
- **Cause.** A scan's snapshot pinned the details of its point, although a scan cannot read them.
- **Fix.** It releases them when it opens.
- **Tests.** `SnapshotScanTests.aScanRetainsNoDetails`.
- **Cost.** None.
