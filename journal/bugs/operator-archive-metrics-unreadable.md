# A textfile collector could not read `archive.prom`

**Found by.** A model-run test.

**Symptom.** Each write gave it mode 0600 again, and the alert is silent without the metric.

**Cause.** It was created like the files with passengers' details.

**Fix.** It has mode 0644, and `CinnabarArchiveUnmonitored` fires while the metric is absent.

**Test.** `ArchiveMaintenanceTests.otherUsersCanReadOnlyTheMetrics`.

**Cost.** An installation without an archive must delete that rule.
