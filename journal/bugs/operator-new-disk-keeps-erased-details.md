# A new disk kept erased details beyond 25 hours

**Found by:** a model-run test of the operator's tools.

**How it showed:** A replica that returned with an empty disk seven hours after an erasure received the log from index
1, and still had the details at hour 26. Deleting the `purged-TIME` file also restarted the interval.

**Cause:** A missing marker was created with the present time, whatever the age of the files' entries.

**Fix:** The marker is lowered to the time of any older entry that is appended or dispatched, which also covers a
repaired log. If an earlier process has left entries and no marker, their age is unknown, so a purge is due at once.
Making every missing marker due was rejected: each new or restored cluster would rewrite its state and drop its log on
all replicas together.

**Test:** `PurgeScenarioTests.newDiskPurgesByTheAgeOfTheEntriesThatItReceived` and `lostMarkerMakesAPurgeDue`.

**Cost:** An earlier first purge on a new disk, and an extra one after a restart that interrupts a first rejoin. Not
measured.
