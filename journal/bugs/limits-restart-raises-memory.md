# Restarting one replica stopped all sales

- **Found by** a model-run test.
- **Symptom.** At a utilization of 0.75, a restarted follower reported over 1.0 for the same state, and all replicas refused sales.
- **Cause.** Loading built the history index of every retired departure, which a running replica had dropped. Reading the bookings of retired departures built them too, for 90 days. And a loaded index
  could be a quarter larger than one that had grown.
- **Fix.** A load and a sweep leave the same indexes: a history index for a departure that exists, and none for a retired one. A request may build the latter, but a partition keeps only the last, until its sweep.
  Indexes grow through fixed sizes, and a load chooses the smallest of those that suffices.
- **Rejected.** Computing the utilization from the counts of entries. It would count indexes that nobody builds, and so stop sales at the upgrade. Ignoring the indexes would let a replica exceed its limit.
- **Remains.** The index of stored results is built for 2 entries in a bucket, and runs with up to 3, so a restart can still enlarge it by up to 11 bytes for each result.
- **Tests.** `IndexMemoryTests`.
- **Cost.** A request on a retired departure usually builds its index, in time linear in its ids. That [stalled sales](fixes-retired-index-rebuild-stalls-sales.md), so it now holds only up to 4,096 records.
