# A leftover `unused.tmp` survived every purge

**Found by:** a model-run test of durability.

**How it showed:** A replica was killed while it deleted a details file. With under 4 GiB free from then on,
`unused.tmp` still had the erased details after two purges.

**Cause:** A deletion first renames the file, and nothing but the next such rename removed that name.

**Fix:** A replica deletes the file when it locks its directory.

**Test:** `GuardedFileSystemTests.lockingCompletesAnInterruptedDeletion`.

**Cost:** None.
