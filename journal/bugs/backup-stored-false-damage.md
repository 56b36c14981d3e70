# A stored backup of a running replica warned of damage

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `backup --stored` of a healthy replica under load sometimes said that a log file is damaged.
- **Cause.** The scan of the log's end found an unwritten sector, and in its next read a later write beyond it. In a file that nobody writes, that proves the loss of a synced batch.
- **Fix.** After finding damage, the scan starts again from that sector, for as long as it advances. Real damage stops it at the same sector. Two more races
  are in [their own entry](backup-stored-races-with-log-files.md).
- **Test.** `LiveLogTests.appendsBetweenTwoReadsAreNoDamage` appends before each read in turn.
- **Cost.** A start reads the end of a damaged log twice.
