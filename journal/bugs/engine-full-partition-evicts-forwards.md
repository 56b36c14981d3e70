# In a full partition, each forward evicted another

- **Found by** a model-run test of the engine.
- **Symptom.** An old reference gave `BOOKING_NOT_FOUND` for a live booking, and a late retry of its `Buy` sold it again.
- **Cause.** `ForwardTable.write` evicted whenever the image was full, however few forwards the departure had. A `Buy` has no other record.
- **Fix.** From state version 4, forwards use the partition's reserve, and are evicted only at the departure's own limit. An evicted one leaves a used id.
- **Tests.** `FullPartitionTests.forwardsStayInAFullPartition`, `ForwardTableTests.fullTableEvictsOneForwardForEachNewOne`.
- **Cost.** State version 4.
