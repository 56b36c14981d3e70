# A key belongs to its caller

## Problem

The request id of a named key is a public hash of the token's name and the key, and was also the default booking id. Any seller could store a result or a booking under it.
A fix had to find every record of earlier versions, without letting a later forgery pass for one, and without a second sale while replicas learn of `upgrade finalize`.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The front end mixes a replicated secret into the request id | Each named key, the recommended timed ones included, needs a lookup under its former id, so twice the log entries. Nothing tells a new cluster from an upgraded one. A cached secret can outlive an abandoned history. Attempts under both ids race at the upgrade. |
| A reserved range of booking ids | A timed id has only 64 free bits, so it needs a second marker, which changes what is timed. |
| A second booking id after a collision | Tried before: a late retry sold again. |
| The same request id, an origin in each record, and a booking id that the state machine replaces | Chosen. |

## Design

- A replica marks the commands whose id it derived. Version 7 reads that mark as "long-lived", so a sale has the same bytes before and after the upgrade. Clients cannot send it.
- Results and request records store the origin in spare bits. A request finds those of its own origin and those of earlier versions, which nobody can write any longer.
- A derived id is not scoped again for a retailer, so it survives a change of the role. The same command also looks under the scoped id of version 7.
- Each partition takes its secret from the first marked sale that reaches it. It is therefore in checkpoints and backups, and no front end caches it.
- The public booking id stays in use if an earlier version has a record of the request. It also does if a booking has it whose seller is the caller or nobody, because sales before version 7 left no record. From version 8, the used id of a booking with a seller is flagged as no such evidence.

## What was wrong at first

The secret travels in the unused request id of the wrapped envelope, whose two lowest bits validation compares with the keys. And any record of the key first counted as proof that it had no earlier sale;
`KeyScopeTests.theRecordOfAnotherRequestDoesNotHideASaleWithoutARecord` showed that it must be a record of the same request.

## Cost

Commits 41b232f5 and 5cd6f686 ran alternately on 32 cores of a shared host; other fixes lie between them. No difference exceeds the noise.

| | Before | After |
|---|---|---|
| `bench execution --state 200MB`, sequential, thousand commands/s | 444, 513, 528 | 479, 459, 539 |
| The same with 8 workers | 2,021, 2,635, 2,237 | 2,431, 2,354, 3,025 |
| `bench latency --interface http --replicas 3 --rate 30k`, cores of the cluster | 9.7 | 9.1, 9.6 |
| Its p99 in two periods, ms | 10, 13 | 21, 25; 8, 20 |

Three of the six runs over HTTP reached the time limit of the comparison before their report.
