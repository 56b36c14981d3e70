# A kill during an erased replica's first start counted as a repair

**Found by** a model-run check of recorded histories, and isolated by a model-run test of leads.

**Symptom.** The next start had `repair_count=1`, so `CinnabarStateRepaired` blamed an intact disk.

**Cause.** That start writes its metadata before its log, as it must. The directory was then no longer empty, and its missing log counted as damage.

**Fix.** A directory that is already marked stale, and has no entry and no checkpoint, counts no repair. It is recovered as before, and its start still logs the missing files.

**Test.** `DiskScenarioTests.killBeforeTheFirstLogFileOfAnErasedDiskCountsNoRepair` fails without the fix.

**Cost.** The loss of a stale replica's whole log before its first checkpoint is not counted.
