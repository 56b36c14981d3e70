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
- The random editions keep their oracle. Their operator merges only the split of a booked departure, answers a join of two booked ones with `ignore`, and retimes those.
- The model of the inventory found that loading a retired departure again dropped its record, but kept its source.
- With 150 seeds instead of 40, random answers broke "a repeat changes nothing" in 8: a departure that `ignore` had frozen could never match again, so it asked at each import. It now matches by equal key, calls and times.
- Ignoring one trip counted as "none of the others", which created a second departure for the departure's own train if that had moved. The others are now asked again.
- Ignoring a trip froze its departure even if that match was hours off, which kept a cancelled train on sale. Only a match within 30 minutes is frozen.
- Replaying the former tests of omitted rows: once dated rows had merged two listings with different times, later dates loaded both. The feed record now keeps the merged keys, which widen the overlap question to 30 minutes.

## What `--accept-plan` declares

It first proposed "none of these" for every departure without a train. A train with a new number and three minutes' delay was then sold twice by the printed command.

| Option | Result |
|---|---|
| No proposal where a candidate has a common section | Not built. A national feed has hundreds of such questions, each of which would need an edited row. |
| One hash for each kind of answer | Not built. A script would pass all of them. |
| Propose the nearest plausible candidate, or `ignore` for a join, and print every declaration in words before the command and after it | Chosen. A train that changes its key and moves by over 30 minutes, or one train under two numbers, still needs the operator to read. |

## Costs

An import of single days without a week of history asks where the former one did not. A join of two booked departures needs `ignore`.
An unnumbered feed that changes its trip ids and times withdraws and recreates its unbooked departures, which the former importer updated in place.

The module has 8,713 lines instead of 9,707, and the target was 2,000 fewer. The new records, questions and answers take about twice the estimate. What remains of
inference (`PossibleDuplicates`, `StopMapping`, the deferrals of `PlanExecutor`) prevents double sales that no question covers, so it stays.

Seconds for the first and next edition of a generated feed with 72,000 departures, single runs on a busy machine: 16 and 36 before, 15 and 23 now.

An upgrade on real processes showed that the former importer could still create departures, since those have no record to protect them. Replicas now reject it once feed records exist.
