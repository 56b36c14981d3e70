# A reader did not notice that its files were deleted

**Found by.** A model-run test on real processes.

**Symptom.** After another program deleted its checkpoint files, a reader stayed ready and logged nothing. It also kept a leftover `unused.tmp`, which can hold erased details.

**Cause.** `ReaderServer` opened its directory with code of its own, without the `GuardedFileSystem` of a voter.

**Fix.** Both use `StorageOpener`. A reader keeps no sync record: it acknowledges nothing, and does not lower the record before it truncates its log.
A reader that has not reached a voter since its start holds its files open, and writes deleted ones again once it has.

**Tests.** `ReaderCommandTests.aReaderWritesADeletedFileAgain`, `ReaderStorageTests`.

**Cost.** A reader holds a descriptor for each file, and stops if its directory is moved.
