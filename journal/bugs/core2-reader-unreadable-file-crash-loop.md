# One unreadable sector failed every start of a reader

**Found by.** A model-run test on real processes, with a preloaded library that fails the reads of one sector.

**Symptom.** With EIO in `checkpoint.index` or a log file, 5 of 5 starts of a reader exited.

**Cause.** Only `Server` called `UnreadableFileRepair`.

**Fix.** Voters and readers [share `StorageOpener`](core2-reader-ignores-deleted-files.md). A reader tries again after 20 s, and then empties the file and fetches what it lacks.
A voter first needs to see its peers commit, since a quorum may rely on its copy. None relies on a reader's.

**Test.** `UnreadableFileRepairTests` covers the repair. Only the script covers a reader's call of it, since a real file cannot be made to return EIO without privileges or a preloaded library. It passes with both files.

**Cost.** Such a start takes 20 s longer for each unreadable file.
