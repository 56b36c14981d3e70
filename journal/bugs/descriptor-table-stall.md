# A replica stalled whenever its open files doubled

**Symptom.** Soon after a rejoin, a replica answered no reads for tens of milliseconds, without a collection or a slow disk.

**Cause.** Linux enlarges the table of file descriptors at each power of two, and in a process with several threads every `open` meanwhile waits for an RCU
grace period. The files of events made a new process cross one in its first seconds. See [the measurements](../rejoin-stalls.md).

**Fix.** The launcher enlarges the table to the limit on open files, at most 65,536, before it starts the JVM.

**Test.** `LauncherTests.replicaStartsWithADescriptorTableThatNeedNotGrow`.
