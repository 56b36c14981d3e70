# A transfer that had all details waited for ever on a full disk

- **Found by** a run at 15 GB on separate machines, in which one replica lacked half of its cores, fell behind, and transferred for five minutes.
- **Symptom.** On an idle cluster it stayed incomplete, with 7 GB of garbage, no checkpoint and a log that waited for space. A restart cured it, by fetching everything.
- **Causes.** Its commit waited for the entries that had released the omitted details. The log had no space for them, and the collection had ended with the last details.
  The disk had filled because the receiver never collected the log files that it had adopted, even after a skip had dropped them from the log.
- **Fix.** A receiver collects until its commit can begin, and delays the commit while space is short and a collection is running. It exempts only as many adopted bytes as the log holds.
- **Test.** `TransferProgressScenarioTests.receiverCollectsWhileItsCommitWaitsForEntriesOnAShortDisk` stalls the log until the last details have arrived, and then shortens the disk.
  Without the collection, the transfer times out after 20 s and starts again. Of 32 runs over seeds and sizes, 19 reached that wait; 17 of them lost their transfer without the fix, and 2 with it.
