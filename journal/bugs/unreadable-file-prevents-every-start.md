# One bad sector in a file that the start reads prevented every start

**Found by** reading the code, after the crash loop on an unreadable log sector.

**Symptom.** An I/O error in `identity`, `metadata`, `members`, the manifest or the end of the log failed each start, although
the same sector with a wrong checksum is repaired from the peers.

**Cause.** The start could not tell a bad sector from an outage of the storage. Taking either for damage would make every replica
stale, and cut their logs, when all restart during an outage.

**Fix.** The peers decide. For 20 s the process only listens to the leader's heartbeats (`CommitWitness`), and then reads again.
If the same file fails while the others commit, they hold everything that this replica has acknowledged. `UnreadableFileRepair` then
empties the file, and the ordinary repair follows. Otherwise the start fails and changes nothing.

**Test.** `UnreadableFileRepairTests`.

**Cost.** Such a start takes 20 s for each unreadable file. An outage of one replica's storage that lasts longer costs it a repair.
