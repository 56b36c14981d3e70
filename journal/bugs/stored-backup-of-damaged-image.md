# `backup --stored` wrote a partial state when an image was damaged

**Found by** a model-run review of the random runs of the force-vote procedure, whose stored backups held implausibly few sales.

**Symptom.** With one damaged byte in a `.lines` file, the command exited with 0 and warned only about the log. The backup passed its verification, and lacked
most sales from before the time that it printed.

**Cause.** The first replayed entry loads the checkpoint's images, inside the handler for a damaged log. That handler ended the replay, and the backup was written from an
engine whose remaining partitions were empty.

**Fix.** The handler covers only the read of the log, so damage to an image fails the command. No other handler of damage in the server continues with a partial state.

**Test.** `BackupSourceTests.damagedImageFailsTheReplayInsteadOfLeavingAPartialState` fails without the fix.

**Cost.** Such a directory yields no backup.
