# A deployment from the manual alone

The tests know the code, so they cannot show what the manual omits. This trial used only the archive and `docs/`: first
on loopback, then on separate 2-core virtual machines (five replicas, one operator, one replacement), whose processors
vary in speed. Each figure is from one run.

## On separate machines

| Step | Result |
|---|---|
| `format`, copy, `start`, with TLS | The first leader came 59 s after the starts, nearly all of it spent recording the AOT cache (37 to 58 s). |
| Import VIA Rail's feed as a zip, 28 days | 1,609 departures. |
| Sell with curl; `examples/booking.sh` | Both worked. |
| No token; too low a role | 401 and 403 over HTTP; `UNAUTHENTICATED` and `FORBIDDEN`, exit code 4, on the command line. |
| A replica of another cluster | No connection to any replica. |
| Destroy a machine under load, `replace` at a new address | 42 s for the AOT cache, then it voted 2 s after its first log line. **Connected clients never found it.** |
| SIGTERM and restart all five in turn, at 5,000 commands/s | 0 of 300,000 commands failed or had an unknown outcome. Longest gap 75 ms, slowest command 330 ms. A stop took 0.13 to 0.36 s; stop to serving and voting took 5 to 11 s. |
| `backup` under load, `verify backup`, `restore` to three replicas | 49 MB. The sale made with curl read back with its details. The old token got 401, and the two old replicas that still ran could not connect. |

`verify faults --client` is the wrong load for counting failures of a rolling restart: it reported 153 sales not applied
and 885 failed reads on loopback, and passed. `bench latency --cluster` gave the count above.

## Defects

| Finding | Cause | Fix |
|---|---|---|
| After `replace`, a waiting `status` and `verify faults --client` (a violation of `PROGRESS`) kept dialling the destroyed machine, while a new client saw five replicas. | Only `WELCOME` carried addresses, and the existing test connected a new client. A long-lived client would lose one replica with each replacement. | Replicas send `MEMBERS` when an address changes. Polling from the client would cost every connection a timer for a rare event. The same scenario then passed on loopback; it was not repeated on separate machines. |
| 124 connections, each one byte short of a 1 MiB frame, ended a replica with a 256 MiB heap by `OutOfMemoryError`. | The limit on buffers was 512 MiB whatever the heap, and was checked only every 100 ms. G1 stores such an array in two regions. | The limit is an eighth of the heap, and is also checked after each quarter of it is received. 900 such connections now leave the replica selling. |
| A client or replica of another cluster reported `cannot write byteCount=58`. | The certificate error was only the cause of the failed write. | The message names `ca.pem` and the likely reasons. |
| `status` showed a replica that refused the token as `unreachable`. | The reason was only in `--json`. | It is printed below the table. |
| A rolling restart had nothing to wait on but the text of `status`. | | `status --wait`. |
| `--client` with a 5 GB file exhausted the heap; a missing backup printed a progress bar and `NoSuchFileException`. | | A size limit, and a plain message. |

The manual did not say where curl's token comes from, that the warning about a copied disk is expected at the first
start, or how to start a restored cluster. It understated the first start's delay. Its first HTTP example named a train
that `cinnabar dev` does not load. "Copy `replica-N/security/`" invited replacing a directory that holds the key with one
that holds only `tokens`.

## Input beyond the limits

Three replicas with 256 MiB of heap and of direct memory, and the command line with 128 MiB, on four shared cores.

| Input | Result |
|---|---|
| HTTP: beyond each limit on departures, text, bookings, holds and reads; oversized lines, headers and bodies, up to 200 MB; deep nesting; huge numbers | 400, 413, 422 or 431, most in under 40 ms and all in under 0.5 s. |
| 200 concurrent invalid bodies of 1 MiB; 300 incomplete ones | 400 or 503. The replica stayed ready, and sold beside the incomplete ones. |
| 16,400 HTTP connections; a silent handshake; an incomplete body | 503; closed after 10 s; closed after 10 s. |
| Binary protocol: handshake, frame, envelope and batch sizes | `ERROR` or `INVALID` within 5 ms. |
| Command line: the limits on bookings, holds, ranges and blocked seats; endless or 5 GB details; a 5 GB feed, layouts file or backup | Exit code 1 or 2 within 1.5 s. |

Not tried: the 32,768 binary connections (the machine allows 20,000 descriptors), `STORAGE_FULL` and
`RESULT_STORE_FULL`, the systemd unit, the Dockerfile, and Prometheus itself.

From the archive, on four shared cores and without an AOT cache, `cinnabar demo` verified, but its rejoin took 28.5 s.
