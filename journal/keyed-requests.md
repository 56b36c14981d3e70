# Retries of requests by names

## Problem

The front end resolves names through cached definitions, so one request becomes different commands over time. In 0.1.2
the request id was mixed with the definitions' hashes to keep those commands apart, an unknown name was answered without
the log, and the result was stored for 10 minutes in the first departure. Each of these broke a retry:

| Between the attempts | 0.1.2 |
|---|---|
| The booking was cancelled and a stop renamed | Sold again, under another request id. |
| Another replica had the old definition cached | 409 instead of the first 201. |
| A departure was retired, or loaded | 201 became 404, and 404 became 201. |
| A sold-out class got a free seat, and 11 minutes passed | Sold. |
| The key was reused for another train | Two bookings with one id. |

## Options

These were compared on paper; only the last was built.

| Option | Assessment |
|---|---|
| The state machine resolves names | Unicode folding would become part of the replicated semantics, and named seats could not declare their coaches. |
| Keep the compact receipt, and describe it from the current booking | No extra memory, but the retry differs from the first answer after a rename, and has nothing to show after a retirement or an exchange. |
| Departures keep old definitions for a while | Ties the retention of results to the departure's layout, and does nothing for rejections. |
| A wrapper with the caller's fingerprint, stored by request id, with names in the result | Chosen. It knows nothing of the inventory's layout. |

## Costs

A stored result has about 130 bytes instead of 50 (computed from the encoding), and each such command declares a second
segment. Commands of the plain Java client are not wrapped. The effect on HTTP throughput was not measured. To name the
seats, `DefinitionCodec.describeLine` skips through the encoded definition, because a full decode would run on every
replica and inside the departure's serial section.

## Retention

An accepted sale has a second guard, its booking id. A rejection and a command on a departure have none, so only a stored
result keeps a late retry from taking effect. Thirty days at any rate is unbounded. A fixed capacity would give the first
requests 30 days and all later ones 10 minutes, so one burst would disable late retries for a month. Halving the retention
with each 64 KiB of a part needs no eviction, is bounded, and recovers: a time t after a burst, the results with a
retention below t are gone.

## Details that matter

- **A stale definition or reference is not a result.** Storing it would answer the corrected attempt. If the front end gives
  up, it stores that rejection explicitly, so a delayed copy of an earlier attempt cannot apply afterwards.
- **A receipt can exceed a record's 32,000 bytes,** with hundreds of 48-byte labels. It is returned but not stored, and a
  retry meets the booking id or the version.
- **The scope of a key is the token's name,** which the token now contains. No scope at all would also survive a rotation,
  but two applications that hold the same train under `order-1` would silently share one booking.
