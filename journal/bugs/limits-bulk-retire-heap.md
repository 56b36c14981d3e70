# Retiring many departures together exhausted the heap

- **Found by** a model-run test.
- **Symptom.** 2,048 retirements of sold-out departures were acknowledged. Then a majority exited with `OutOfMemoryError`, often again at the replay.
- **Cause.** A retirement emits an event for each booking. All events of the dispatched entries stayed on the heap, and the feed copied them into blocks before it wrote one. The notes of released details
  had the same fault, at 24 bytes for each booking.
- **Fix.** Events and releases [spill](../spilled-events.md) beyond a share of the heap. The feed appends each block as it fills.
- **Tests.** `SpillTests`.
- **Cost.** See the design.
