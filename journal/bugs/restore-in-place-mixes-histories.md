# A restore over existing files joined two histories in one directory

**Found by** the simulator, once the fork scenarios restored without deleting: 36 of 150 seeds crashed, hung or answered wrongly. It was not reproduced on real processes.

**Cause.** The restored files replaced those of the same name, and the others stayed. The newest metadata could name the current history beside a log of the abandoned one.

**Fix.** A start on a copy with several metadata generations compares all its parts, and moves them away if they conflict. `force-vote` and `backup --stored` refuse such a directory.

**Tests.** `ForkScenarioTests.directoryWithFilesOfBothHistoriesIsNotForcedAndStartsEmpty`, and the random case beside it.

**Cost.** Such a start reads the whole log once.
