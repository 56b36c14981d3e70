# Design reviews

## Method

One purchase, one read, one checkpoint and one rejoin were followed through the modules. Unused methods were found by
comparing the declarations in the class files with the references from production code; a search by name had missed most
of them, because names recur across modules. The checks of the fault model are in [the simulator's
entry](simulator.md#independent-check-of-these-changes) and [the restart rules](restart-rules.md#damage-found-while-running).

## Changed

| Finding | Change |
|---|---|
| Three decorators of `StateMachine` repeated its forwarding. The two in tests omitted `listAccesses`, so the simulator never ran the inventory's prefetch hints. | `ForwardingStateMachine` |
| Raft and storage could both reset a log that lacks the checkpoint's entry. Raft's branch ran only in its tests. | Only storage does. |
| `CheckpointStore.discard`, with a list of writers kept only for it, `Log.delete` and `BatchResults.hasSkipped` belonged to designs that recovery and the client did not adopt. | Removed |
| Recovery's `Pacer` had its own token bucket. | It uses `TokenBucket`. |
| The two sides of the payload exchange were in different classes. | Both are in `PayloadResolver`. |
| Default settings were rows of up to 19 unnamed numbers. | Each names its parameter, which Error Prone checks. |
| Two conventions each for test classes, loggers, defaults and log messages | One |

## Left as it is

- `Replica` wires the components, runs the flush and builds the status. A separate status class would need about twelve
  constructor arguments.
- A repair goes from `Recovery` to its host and back, because Raft holds the durable mark and recovery does not depend on
  Raft. The order of the two calls matters once, during a transfer's commit, and a test covers it.
- `server` depends on `client` for the framing of connections and for `client.named`. A module for each would be cleaner,
  but adds two jars for every client.

## After 0.1.0

A model that had written none of it read the whole difference from the release, production code and changed tests. The
defect that it found is in [assumptions](assumptions.md#after-010).

| Changed test | As strict as before? |
|---|---|
| `RoutePlannerTests` moved "a short outage is replayed" from 2,000 to 3,000 MB of local log. | No. The old case still holds, and is back beside the new one. |
| `Echo.Validator` inherited empty methods where it had thrown. | No. It throws again if a listener executes a request. |
| `EncodingTests` lost its bound on the encoded length. | The method that promised the bound is gone. |
| `RollingStockTests` and `GtfsImportTests` expect errors where they expected defaults and warnings. | The behavior became stricter on purpose. |
| Seeds run in parallel; `SimulationTests` has other thread counts. | Yes: the same seeds and assertions. |
| The simulator's invariants | Unchanged. A purge counter was added to those that must occur. |

Left as it is:

- **The scripted scenarios run the `early` scheduler**, although `chain` is now the default; the random seeds draw all
  four. With `chain`, 112 of 113 pass. The other requires that commits take under twice as long without one follower of
  three, and got 2.17. Over 30 seeds that ratio is 1.19-1.79 with `early` and 1.02-2.17 with `chain`, with equal means,
  so the limit is within its noise. Neither the limit nor the seed was changed to permit the switch.
- The random seeds write only the current format and have no memory limit. Both have tests of their own, without faults.
- `CongestionWindow` and `Endpoint` each shrink and grow a window by nearly the same rule. With `BacklogLimit`,
  `FramePacer` and the backoffs, the client has five interacting controls.
- `RecordTable` holds lookups, the stepwise compaction and the switch between two formats. The compaction shares the
  header, the gap and the index with insertion, so a separate class would need most of the table's fields.
- `Checkpointer.setYielding` also abandons a checkpoint, which its name does not say.
- `StubStateMachine`, `SynchronousEngine.setFormatVersion` and `RaftMessageCodec.encode` serve only tests, but ship.
