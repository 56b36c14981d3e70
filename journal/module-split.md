# Splitting `server`

`server` had 19,445 lines, 67 of its files were one package, and a new peer message, admin action or consumer of entries
needed an edit of `Replica`. Read replicas, the change feed and membership would all have met there.

## The modules

| Question | Options | Choice |
|---|---|---|
| Where is `PeerTransport`? | In `replica`, which makes `transport` depend on consensus and the engine. In `transport`, which puts Netty on the class path of simulated code. | In `cluster`, below both. |
| Where is TLS? | With the issuer, in `server`; but both listeners need it. | Loading and checking are in `transport`. Issuing, and so Bouncy Castle, stays in `server`. |
| Where are tests that need a `Server` or the issuer? | Test jars, which the launcher's build skips along with the tests. | They stay in `server`, in the package of the class that they test. |

Five dependencies pointed upward, and were cut: `ClusterConfiguration` built a `DirectoryIdentity`, `ReplicaAddress` used the
client's parser, `IdempotencyKeys` and `FormerTokensMarker` used the issuer, and the metrics read a static counter of the
process's output.

The cost is visibility: about 270 package-private declarations became public. The compiler's own resolution selected them, so
the move widened nothing that no other package uses. The packages of `replica` still depend on each other in both directions,
through `ReplicaEnvironment`, `ReplicaSettings` and the router.

## Registration

Listeners run in the order of their registration, which keeps the simulator deterministic. A status section is a sentence,
appended to the status as a list of strings. A typed field for each section would have needed an edit of the codec, the
command line, the JSON and the dashboard, and clients of 0.2.0 ignore trailing bytes either way.

## Check

No fixture changed. Seeds 1 to 16 of the simulator have the same fingerprints in 0.2.0 and in 13965e50, which has the moves, the
registrations and one class for each simulated fault. The compiler missed one thing: a test named `openapi.yaml` by its old
path in a string.

## `reader`

Readers and changes of membership took `replica` to 11,321 lines. The package of the readers already depended on the rest only through `ReaderHost`,
`ReaderRecovery` and the registry, so it became a module above `replica`. The three records that a status shows stayed, and three methods became public.
Seeds 1 to 12, of which 2, 7 and 12 have readers, keep their fingerprints.

## Omitting a step of "Add an operation"

Each part of an operation was removed alone. The compiler refuses a missing handler, model or row of `OperationCoverageTests`, and tests refuse a missing record, generator, route, OpenAPI path or subcommand.
Two omissions had no check, and now have one: the manual's pages, and a query in `RandomTraffic`, which lacked 7 of the 14 queries.

The trial opcode, inserted above `HOLD`, failed for another reason than expected: `KeyedStateMachine` compared a code with `HOLD.ordinal()`.
