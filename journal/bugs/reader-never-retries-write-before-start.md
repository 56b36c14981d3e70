# A reader that started on a full disk never joined

**Found by** the simulator, in 6 of 10,000 seeds, once an empty reader had to store version 8. It reported that it reached no voter, also after its disk had space again.

**Cause.** A write that fails for lack of space is repeated by the maintenance, which a reader runs only after its first heartbeat. It accepts no heartbeat until it has stored the cluster's
version. The record that its history is abandoned could wait for ever in the same way.

**Fix.** A reader that has not started, or is excluded, repeats those writes itself, four times a second.

**Tests.** `ReaderScenarioTests.readerThatStartsOnAFullDiskServesOnceItHasSpace`.

**Cost.** None.
