# A backup deleted the new file of a concurrent one

- **Found by** a model-run check of concurrent backups, on a loaded machine.
- **Symptom.** One of three backups into one directory failed with "file=….cinnabar.partial does not exist". No finished backup was harmed.
- **Cause.** A backup deletes every partial file that is not locked, and a new file is created before it is locked.
- **Fix.** After locking its file, a backup checks that it still exists, and otherwise creates another. A file is deleted only under its lock, so that check is final.
- **Test.** `PartialFileTests`.
- **Cost.** None.
