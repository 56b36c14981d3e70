# The archiver deleted log within its retention

**Found by.** A model-run test.

**Symptom.** With `--retention 50s --base-interval 48s`, a time 11 s ago could not be restored.

**Cause.** It kept the oldest base within the retention, but the times before that one need the previous base.

**Fix.** It keeps the newest intact base before the retention.

**Test.** `ArchiveMaintenanceTests`: `retentionKeepsTheNewestBaseBeforeIt` and `retentionDeletesNoBaseInFavourOfADamagedOne`.

**Cost.** One more base and its log: erased details last up to one base interval beyond the retention.
