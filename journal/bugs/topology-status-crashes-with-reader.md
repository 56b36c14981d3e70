# With a reader, `status` crashed after the voters had restarted

**Found by.** A model-run test.

**Symptom.** A `NoSuchElementException` and exit code 1, until the next checkpoint.

**Cause.** The reader's digest was looked up at the index of the voters' digests, and restarted voters have none. The two other callers of
`ComparableDigests.getIndex` first test for a difference.

**Fix.** A reader shows no digest while the voters have none.

**Test.** `ReaderCommandTests.statusIsPrintedWhileOnlyAReaderHasADigest`. A restarted voter has since come to report its checkpoint's digest, so
the test and [the script](../repro-changes/topology-status-crashes-with-reader.diff) stop all voters to reach that state.

**Cost.** None.
