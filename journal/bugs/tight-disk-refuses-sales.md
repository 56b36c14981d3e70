# At peak with tickets, a tight disk refused sales

- **Found by** `bench rejoin --details 500` on separate machines, and again with `--replicas 3 --state 4GB --disk-size 9600MB`.
- **Symptom.** Sales were slowed and refused for moments although the disks held gigabytes of garbage. A rejoining replica filled its disk, and skipped again.
- **Causes.**
  - A running checkpoint retained the details of its base. On a tight disk one is nearly always running, so a collection freed its files only when that ended.
  - A collection was planned for the shortage at its marker, but began a checkpoint later, and its successor another one later.
  - One task read, copied and synced in turn. A receiver also scanned its images three times on one thread, and stopped fetching as soon as it touched its headroom.
  - Deleted files were freed at 200 MB/s, and a collection drops them faster.
- **Fix.** The base has only images. A plan includes the details of two intervals. Up to three steps run at once, and scans use three threads. A receiver, which can discard no log, adopts its files instead of writing new details again. It fetches until
  a quarter of the headroom is left. Files are freed faster the more are waiting.
- **What failed first.** On a disk of a few blocks, concurrent steps used the reserve up before the manifest that frees their files was stored. They now need twice the reserve. The
  receiver also did not count the batches that it had requested, and then counted each as one chunk, although a single record can be larger.
- **Tests.** `GarbageCollectionTests.collectionFreesFilesWhileTheNextCheckpointIsRunning`, `FileDetailsStoreTests.concurrentStepsFreeTheDetailsThatAreExpectedBeforeTheNextCollection`.
  [The runs](../large-state.md).
