# One handler for each operation

An operation had cases in eight switches. Five had a default or were statements, so the compiler missed an omission, and a missing
validation could stop every replica.

| Option | Result |
|---|---|
| Keep the switches, and make each exhaustive | Every new operation still edits eight shared files. |
| One class with the client's codec too | The client would depend on the engine. |
| Handlers of lambdas | Shorter, but each lambda is linked during a cold start. Not measured. |
| **A record that encodes itself, and a stateless handler class** | Chosen. `OperationHandlers` has the only switch in production code that a new opcode must extend. |

Wrappers (a fence, a precondition) are handlers that call the inner one, so the state machine has no case for them.

## Cost

The calls are now virtual. Validating and executing holds, purchases, releases and cancellations on 16 departures in the cache, where that matters most,
four alternated runs, the best of 80 rounds in each:

| ns for each command | Runs |
|---|---|
| Switches | 829, 852, 860, 864 |
| Handlers | 941, 821, 854, 846 |

That omits prefetching. `bench execution` on the same overloaded machine was too noisy to decide: 378,000 to 510,000 commands/s before, 365,000 to 450,000 after.
