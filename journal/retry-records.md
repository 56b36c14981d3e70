# One rule for retries

A request was recognized by its result, its booking id, a used id or a marker of release 0.1. Only results had a fingerprint,
of 32 bits, and it omitted the order of an exchange's line numbers and the list around a load.

## Decision

- A fingerprint has 64 bits: the former checksum, and a 32-bit extension over the whole request. Extensions are compared only
  if both sides have one, so a retry matches across an upgrade of the cluster or of its client, in either direction.
- A result stores the extension. An accepted request with a caller's key leaves one 16-byte record on each of its departures.
- At the memory limit, only a request with a record gets a rejection. Any other gets `MEMORY_FULL`.

| Option | Why not |
|---|---|
| The order in the 32-bit checksum | [Tried before](bugs/exchange-order-key-reuse.md): it refuses unchanged retries after an upgrade. |
| The whole fingerprint only on the departures | The retry of an exchange with omitted fields is a rejection by the front end, which declares no departure. It would still get the other request's receipt. Not built. |
| Two used ids, for the id and for the id with its fingerprint | The same 16 bytes, but two index entries. It also cannot show which request used the booking id, so a closing under an old key would hide a sale from before TLS. Not built. |
| An unknown outcome for every keyed `MEMORY_FULL` | Refused sales and loads are documented as not applied. The outcome is unknown only where a rejection is withheld, since that may be the evidence of a request from before the records. |
| The unescaped text as the hashed key | `"a\\b"` was stored under the text of the unquoted key `a\\b`, so the lookup of former spellings would merge two keys for ever. Such keys are hashed with a prefix. |
| 400 for an invalid escape | `"shop\7"` worked before, and has only one reading. |

## Cost

Bytes for each keyed command, through `NamedInventory` on a `SynchronousEngine`: 200,000 one-seat bookings on 200 departures,
without details, in one run each. Each cell is release 0.2.0, then this change. Processor time was not measured.

| Commands | Envelopes | Images | Indexes | Images after 40 days | Indexes after 40 days |
|---|---|---|---|---|---|
| Buy | 140, 144 | 148.1, 164.8 | 37.2, 43.5 | 31.0, 47.7 | 6.6, 13.1 |
| Hold and release | 137, 141 | 87.6, 108.0 | 27.3, 38.6 | 3.4, 19.7 | 3.3, 15.3 |
| Buy, and exchange with omitted fields | 214, 146 | 130.9, 147.2 | 27.1, 36.6 | 15.5, 31.8 | 3.3, 12.4 |

So an abandoned hold under keys leaves five times as much memory for months. [Timed ids](timed-ids.md) remove that.

## Release 0.1

Entries of format version 7 ignore its results and markers. `0.2.0-keyed.log.gz` covers their execution for stored logs. Release 0.2.0
recorded it from 8,000 random plain commands, keyed attempts of each marker, retries and lookups.
