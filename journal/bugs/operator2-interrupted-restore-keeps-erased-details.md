# An interrupted `restore --archive` left erased details

**Found by.** A model-run test.

**Symptom.** They stayed in a scratch directory beside the CA key, also after a later restore.

**Cause.** The base was unpacked into named files, and the backup was written once before its erasures. Only a restore from an archive deleted an
abandoned scratch directory, and only if its process id was unused.

**Fix.** The base is unpacked into an `UnlinkedFileSystem`, as is the conversion of a salvage, and the backup is written only after the erasures. A
scratch directory is locked while in use, and every `restore` deletes abandoned ones.

**Other options.** A shutdown hook does not run after SIGKILL or a power loss.

**Test.** `ArchiveRestoreTests.loadedBaseHasNoFilesThatAKillCouldLeave`; `ScratchDirectoryTests`. The script waited for a named file with the details,
so [it changed](../repro-changes/operator2-interrupted-restore-keeps-erased-details.diff).

**Cost.** A restore to an earlier time replays the log up to that time twice.
