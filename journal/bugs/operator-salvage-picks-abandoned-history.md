# `salvage` picked the history that a forced vote had abandoned

**Found by** a model-run test on real processes. Given an intact disk and an old copy with the longer, abandoned log, `salvage` wrote a backup without 20 of 20 later sales.

**Cause.** Both histories continued in term 2. It took the checkpoint with the highest index, and compared only the entries after it.

**Fix.** `salvage` compares the lineages in all metadata files, the checkpoints' points, and the committed entries at both ends of each term and log file. It refuses a fork, and
names a directory of each side. Directories of version 7 have no ids, and are compared by log times.

**Tests.** `ForkScenarioTests.salvageRefusesBothSidesOfAFork`.

**Cost.** `salvage` reads up to 2 MiB more of each log file.
