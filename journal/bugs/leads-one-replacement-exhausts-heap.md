# One new definition of a very full departure ended every replica

- **Found by** a model-run test.
- **Symptom.** A new first stop for 280,000 bookings of 32 lines was committed. Every replica exited with `OutOfMemoryError`, again at each restart.
- **Cause.** The command emits about 1 GB of events, which one array collected.
- **Fix.** [Spilling](../spilled-events.md). The rules and the events are unchanged, so a log on which 0.3.0 had exited replayed, with a peak of 1.2 GB resident. The replacement itself no longer keeps a boxed
  entry for each booking, or for each compartment and leg.
- **Rejected.** A limit on a departure's lines, which would not help a stored log.
- **Tests.** `SpillTests`, `OpcodeCostTests`.
- **Cost.** Sales wait while the feed writes the events. After that replay, the first sale succeeded 31 s after the start, on an overloaded machine.
