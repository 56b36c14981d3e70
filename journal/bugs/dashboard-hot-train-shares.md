# The hottest trains had wrong shares

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After 100 HTTP sales on the only train, the dashboard gave it 47%. On an idle cluster the page's own reads pushed real trains off the list.
- **Cause.** The sampler counted every key of a request, and a command with an idempotency key also declares the segment of its stored result. The page asked for the name of each such
  segment at every poll, and those reads were sampled too.
- **Fix.** The sampler omits a key that declares only a header or a result. A segment without a departure is read again only after the cluster has applied another command.
- **Test.** `ClusterApiTests.hotTrainsCountNeitherStoredResultsNorTheLookupsOfTheirNames` and `pollingAddsNoReadsForATrainThatDoesNotExist`.
- **Cost.** Reads of only a departure's definition no longer count toward its share. Requests for a train that does not exist still take a share, which the list does not show.
