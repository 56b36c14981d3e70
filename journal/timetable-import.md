# Timetable import

## Problem

A feed must load completely or not at all, and a later edition must never drop or move a sold seat unnoticed. The
cluster offers only an atomic load of one departure, and has no list of its departures.

## Decisions

- **Validate, compare, then load.** Sending every definition and reporting the rejections is simpler, but leaves a
  timetable half replaced. So the import reads each loaded definition and, for a changed one, its manifest, and predicts
  the replicas' rule. That repeats the rule on the client, but it lists every affected booking, where a rejection names
  one. The replicas stay the authority, for a sale between the two phases.
- **Withdrawn departures are found by probing** the feed's train numbers on every date. A catalogue in the state would
  be exact, but would be a key shared by all loads. The gap, a number that has left the feed, is covered by `--previous`.
  They stay on sale by default, because a feed that is merely incomplete must not close a day's trains.
- **Suffixes for a duplicate number** prefer the first stop to the start time, since a retimed train would otherwise get
  a new name and a second set of seats. They depend only on one date's trips, so overlapping imports agree.
- **Definitions are built on demand** from shared trips. A dry run of 72,000 departures fits in `-Xmx128m`.
- **No guessing of encodings.** Invalid bytes are an error that names the flag. The delimiter is not a guess: it is the
  one that yields the required columns.

## Real feed

VIA Rail Canada, 2026-02-09 to 2026-03-08, matched independently computed values: 1,609 departures of 80 trips, 20,999
stops, 4 to 71 per train, the counts of eight single days, and the UTC times of two trips across the start of daylight
saving time. A seat on the 71-stop train and a journey over two trains read back unchanged after all five replicas were
killed with SIGKILL and restarted.

## Files as people save them

About 50 variants of each of the 11 input files were read and compared with the original's result.

| Found | Fix |
|---|---|
| A train name with decomposed accents missed its composition, and got the default coaches. | All values are normalized to NFC in the reader, not per field. |
| An empty weekday counted as 0, and dropped trains. | An error. |
| A mistyped service in `calendar_dates.txt` left a cancelled train on sale; a zero-byte optional file changed the result. | Warnings. |
| `6.0E+01` and `20260301.0` were refused. | Accepted. `1,200` and `1.200` stay errors. |

A trip whose `service_id` is in no calendar stays a warning, because real feeds have them.

With `-Xmx64m`, a 1 MB zip that expands to 1 GB is refused in 0.8 s, and an endless line in 0.6 s.

## Timings

Five replicas and the command shared one 32-core machine with other work (load average 40 to 60), so the figures are
noisy. [The manual](../docs/performance.md) has all commands.

The first load of 72,000 departures took 13.1 s and its repeat 4.6 s. The load kept 128 commands in flight, sized for the
largest possible definition, and each round trip waits for a sync. The window is now sized by the timetable's own largest
definition, about 1,900 for 408 seats. Alternating runs, 72,000 new departures each:

| Window | Seconds |
|---|---|
| 128 | 13.0, 7.0, 9.3 |
| By size | 10.0, 6.3, 6.5 |

The gain is smaller than the 8 s that the first comparison suggested. The command uses 12 to 14 s of CPU either way.
