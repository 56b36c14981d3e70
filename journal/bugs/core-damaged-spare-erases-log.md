# A damaged spare file made a start delete the intact log

**Found by** a model-run test of the core, on a single replica.

**Symptom.** With the first block of the newest spare file zeroed, the start deleted every log file. 20 of 20 sales after the checkpoint were lost.

**Cause.** `LogLoader` opens the files from the newest back, and stopped at the first damaged or missing one. With no used file found
by then, it reset the log to the checkpoint.

**Fix.** It passes over such files until it reaches a used one, and loads the intact prefix. The files above it are deleted before
new spare files take their numbers. If a spare remains below them, they held no entry and nothing is reported. Otherwise the replica
is stale, since one of them may have been the last used file.

**Tests.** `LogDamageTests.damagedSpareFileCostsNoEntry` and `damagedHeaderOfTheLastUsedFileKeepsTheOlderFiles`.

**Cost.** None known.
