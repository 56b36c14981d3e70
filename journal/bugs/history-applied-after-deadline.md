# A purchase appeared after a read past its deadline had not found it

**Found by.** A model-run check of clients' histories under random faults.

**How it showed.** A majority answered heartbeats but could not commit, because a needed follower's syncs hung. A read
12 s after the purchase's deadline found no booking. When the disk recovered, the purchase was applied. Reads also
showed holds long after their expiry.

**Cause.** The leader confirmed reads at its commit index, by rounds that need no sync. Reads thus ran at a frozen log
time, while an entry stamped before the deadline waited in the log.

**Fix.** A read waits until the last committed entry is at most 250 ms of log time older than the read's arrival. Log
time never decreases, so no command with an earlier deadline can follow, under any later leader. Raising the read index
to the last old entry would have left the read at that entry's time, and shown expired holds. A leader that was paused
drops the requests that it stamped before its next tick, and their senders repeat them.

`PendingReads` had a related fault: it failed a read after 1 s, and a follower's read takes two round trips. It now
waits 4.5 s while a leader is known.

**Test.** `ReadIndexTests.noReadIsAnsweredBeforeAnOldEntryThatCanStillCommit` and
`followerReadsSucceedAtARoundTripOf700Millis` fail without the fix.

**Cost.** Reads stop when commits stop, and wait when a commit takes longer than about 125 ms. A follower that hears the
leader but cannot reach it refuses a read after 4.5 s instead of 1 s. Throughput was not measured.
