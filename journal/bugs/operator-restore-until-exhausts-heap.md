# `restore --until` ran out of heap on later details

**Found by.** A model-run test.

**Symptom.** 1.2 GB of details after the restored time ended a restore of one booking.

**Cause.** The replay kept all details in the heap, also during the search for erasures.

**Fix.** `ScratchDetails` appends them to an unlinked file up to the restored time, and drops later ones. The search collects only the events that it
needs, in a file, and applies them in passes of 200,000 ids.

**Test.** `ArchiveRestoreTests.heapNeedsNoDetails`: 150 MB of details with a heap of 64 MB.

**Cost.** The search still holds the later state, without details, in native memory.
