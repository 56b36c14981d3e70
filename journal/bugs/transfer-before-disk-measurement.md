# A transfer filled a disk that had not been measured

- **Symptom.** A replica crashed while it collected dead details on a small disk. After its restart the transfer failed for lack of space, and
  fetched every detail again: 2.1 MB instead of 0.8 MB.
- **Cause.** The first measurement of the free space ran in the background, and until then the disk counted as unlimited. The transfer used those
  5 ms to fetch 80% of the missing details, which left no room to collect the dead ones.
- **Fix.** The space is measured before the core thread's first task.
- **Test.** `TransferProgressScenarioTests.deadDetailsAreCollectedAndTheLiveOnesAreNotFetched` with 80 operations.
