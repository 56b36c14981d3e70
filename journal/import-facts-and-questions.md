# An importer that stores facts and asks two questions

## Problem

The importer had 9,700 lines and eleven known issues. It inferred past flags, merges and manual changes from three 32-bit hashes, an answer outlived its
question, and each needless question had got an exemption that could sell a seat twice.

## Options

| Option | Result |
|---|---|
| Patch each case | Tried twice. The last fixes caused new bugs. |
| Put the record into `importSource` | Not built. Its length is one byte on the wire, and every list row and every condition would carry up to 4 KiB. |
| An opaque record after the state, with its own read | Chosen. Lists and clients are unchanged; an import reads once more for each departure. The fence guards it, since only fenced commands write it. |
| A stored record for each feed name | One opaque value holds all feeds instead, so replicas know no names. The first limit, 768 KiB, exceeded the envelope; it is 500 KiB. |

## What the tests changed

- Without a record, a matched train counts as an addition. Otherwise, of two departures that release 0.1 had loaded for one train, the booked one was withdrawn without a question.
- "The departure is this trip" does not answer an overlap with stops that the departure keeps. "None of these" does.
- A retired departure cannot store a record, so its answer is stored as an ignored train.
- `feedHash` of a schedule is that of the feed's own stops and flags. Hashing the derived value would make a manual change of stops look like a change of the feed.
- The random editions keep their oracle, but their operator now merges each split train by rows, since trips are no longer joined or cut.

## Costs

An import of single days without a week of history asks where the former one did not. A join of two booked departures needs `ignore`.
