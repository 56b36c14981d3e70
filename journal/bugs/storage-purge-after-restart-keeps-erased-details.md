# A purge that was due at a start kept erased details

**Found by:** a model-run test of storage.

**How it showed:** A replica restarted after its purge had become due, and loaded its checkpoint slowly. It logged
`purged the details`, but most of the details erased before that time were still in a details file.

**Cause:** The purge expired the files when an entry was dispatched. Earlier entries that executed afterwards wrote
their details to files that already counted as purged.

**Fix:** The purge opens a snapshot, which is ready once the details store has everything before it, and also waits
until the log has synced that index. Only then does it expire the files. It begins again if the engine is replaced
before that, or if an older entry is appended or dispatched while it runs.

**Test:** `PurgeScenarioTests.purgeCoversEntriesThatWereDispatchedButNotExecuted`.

**Cost:** One short snapshot for each purge. Not measured.
