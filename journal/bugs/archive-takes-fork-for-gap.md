# An archiver took a fork for a gap

**Found by** reading the code. It was not reproduced on real processes.

**Cause.** The archiver compared its last entry only if a replica still had that index. After a rollback it otherwise waited, or continued with the new history after a gap.

**Fix.** A page without entries carries the replica's lineage, with which the archiver compares its last entry. A stale replica serves no archiver.

**Tests.** `ArchiveLogTests.pageWithoutEntriesShowsAnotherHistory`.

**Cost.** 40 bytes for each term in such a page.
