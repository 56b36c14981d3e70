# Design review before 0.1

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
- Several test state machines have the same empty methods. Defaults in `StateMachine` would remove them, but validation
  and roles should not be optional.
