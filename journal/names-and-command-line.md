# Names and the command line

## Resolving names

Requests carry indexes, and people use names. A definition read before every request would double the round trips of the
HTTP API, so `NamedInventory` caches definitions and validates each use by the definition hash.

The difficulty is the request id. A `DEFINITION_CHANGED` rejection is a stored result, and the corrected request has
another payload, so the same id would be refused as reused.

| Option | Result |
|---|---|
| A new random id for the second attempt | A caller's repeat cannot find the first result. |
| Ids derived from the attempt number | A repeat with a fresh cache sends the second payload under the first id, which looks like misuse. |
| Ids derived from the definition hashes (chosen) | Every process derives the same id for the same payload. |

If a definition changes between a command and its repeat, the repeat executes again. The booking id rejects a second
hold or purchase, but nothing would stop a second exchange, so an exchange by names requires the expected version.

A test found a flaw in the chosen option: when a definition was replaced and then restored, the id of the old hash had a
stored `DEFINITION_CHANGED`, and every attempt got it again. Attempts with unchanged definitions now add a counter.

## Journeys

A compact `TRAIN@DATE:FROM:TO` was rejected because real stop ids contain colons. Flags apply to the departure before
them instead. picocli reports adjacent positional values as one match unless their arity is 1; the first version
therefore failed on `buy 10@D 20@D --from E`.

## Start-up

A small command is almost all class loading: 2,700 classes, with no single step above 50 ms. Seconds for `buy`, on a
32-core machine with a load average of 40 to 60:

| JVM options | Text | `--json` |
|---|---|---|
| Default | 1.00, 1.12, 1.12, 1.01, 1.01 | 1.36, 1.30, 1.31, 1.30, 1.29 |
| C1 only, with the replicas' AOT cache (chosen; alternated with the default) | 0.78, 0.81, 0.74, 0.76, 0.71 | 0.97, 0.96, 0.96, 0.90, 0.94 |

In a separate run C1 with the serial collector and no cache took 0.97 to 1.21 s against 1.12 to 1.24 s. A class archive
of the command's own (`-XX:+AutoCreateSharedArchive`) took 0.62 to 0.65 s there, but adds 1.5 s to the first command,
holds only that command's classes, and would be a second cache to keep valid.
