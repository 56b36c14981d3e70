# The heap prefaulter could crash a starting replica

- **Found by** a model-run review of the project's own records.
- **Symptom.** None was seen. With a `MaxHeapFreeRatio` below 100, a heap that shrank in its first second would have ended the process.
- **Cause.** The prefaulter wrote to the addresses that were mapped when it started.
- **Fix.** It asks the kernel to fault the pages in, with `MADV_POPULATE_WRITE`, which returns an error for a page that is not writable. A check of the JVM's flag would have
  loaded the management classes during the start.
- **Test.** `JavaHeapPrefaulterTests.skipsPagesThatAreNoLongerMapped`.
- **Cost.** Before Linux 5.14 the heap is not prefaulted. The effect on a rejoin's time was not measured.
