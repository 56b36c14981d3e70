# A restore trusted the names of an archive's files

**Symptom.** With a newer base of another cluster in the directory, `restore --archive` restored that cluster.

**Cause.** Only the directory had a cluster id, and only the archiver compared it. Files were chosen by their names.

**Fix.** A segment starts with its cluster id, number and first index. The restore and the archiver compare every file with its name
and the directory's id. A segment continues a log only through an entry that both have.

**Tests.** `ArchiveTests`: `aFileOfAnotherClustersArchiveIsRefused` and `aReorderedOrMissingSegmentIsRefused`.
