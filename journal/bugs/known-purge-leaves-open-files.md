# Erased details stayed readable in unlinked files after a purge

**Found by.** A model-run test.

**Symptom.** Beside a follower that was cut off from the leader, another replica held deleted files open without end.

**Cause.** The reclaimer, which frees large files gradually, pauses while a peer rejoins, and that peer never finished. A purge counted a file as gone
once it was unlinked.

**Fix.** A purge closes the reclaimer's files before it ends, and a pause lasts at most a minute for each file.

**Test.** `SpaceReclaimerTests.purgeClosesTheFilesOfAPausedReclaimer`.

**Cost.** At the end of a purge, the files that are still waiting are freed at once.
