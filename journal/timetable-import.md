# Timetable import

## Problem

A feed must load completely or not at all, and a later edition must never drop or move a sold seat unnoticed. The
cluster offers only an atomic load of one departure.

## Decisions

- **Validate, compare, then load.** Sending every definition and reporting the rejections is simpler, but leaves a
  timetable half replaced. So the import reads each loaded definition and, for a changed one, its manifest, and predicts
  the replicas' rule. That repeats the rule on the client, but it lists every affected booking, where a rejection names
  one. The replicas stay the authority, for a sale between the two phases.
- **Withdrawn departures stay on sale until the operator decides**, because a feed that is merely incomplete must not
  close a day's trains.
- **Definitions are built on demand** from shared trips.
- **No guessing of encodings.** Invalid bytes are an error that names the flag. The delimiter is not a guess: it is the
  one that yields the required columns.

## Identity across editions

Up to 0.1.2 a departure was whatever had the same name, and the name was computed from the feed: the number, else the
trip id, with a suffix for duplicates. Withdrawn departures were found by probing the feed's own numbers. Every change
of the name, by a new trip id, a moved time suffix or `4.8E+01`, made a second departure with free seats, and exited
with 0. Preferring stable suffixes only made that rarer.

| Option | Why not |
|---|---|
| A better name, such as first stop and time | Any name computed from one edition changes with some edition. |
| Compare with the previous feed | It is not what the cluster has: imports fail halfway, and operators edit. |
| Refuse every edition that adds and removes trains | National feeds renumber all trips in each edition. |
| Minimum-cost assignment by time | It always answers. A clock-face timetable moved by half its headway has two answers. |
| **Match against the cluster's list, by tiers of evidence** | Chosen. A name is given once, and is then only a label. |

- **Ask only where something is at stake.** A departure without bookings or manual changes can be withdrawn and loaded
  again at no cost, so it is never ambiguous. A second listing after the withdrawals catches a first booking in between.
- **The import's record is stored with the departure**: number, trip id hash, and a hash each of stops, coaches and
  schedule. One hash of the whole definition would detect a resized coach, but every later retiming would then need a
  decision.
- **The cluster's division into sections stays.** Merging consecutive trips in the feed was simpler, but bookings cannot
  move between departures, so two booked sections would have had no resolution.
- **One day of margin on both sides**, and absolute times. Matching by service date moves the bookings of a train at
  24:10 by a day when the next edition writes it as 00:10.
- The thresholds (30 minutes, 3 hours, three renumbered trips) are judgement, not measurement: no second edition of a
  real feed was at hand.

The property test passed its first 40 seeds long before the matcher was right. With 600 and 2,000 seeds it found:

| Failure | Cause |
|---|---|
| A seat sold twice (20 of 600 seeds) | Two booked sections were joined and renumbered at once. One matched; the other had a different number, so it was withdrawn while the first grew over it. |
| A repeated import changed something (24 of 600) | A train on a margin date reopened a withdrawn departure, and earlier kept it ambiguous for ever. |
| A needless conflict (2 of 600) | A trip id identified only the first half of a split train. |
| A seat sold twice, or no resolution (8 of 2,000) | A section of the neighbouring train joined the chain. Sections must now have the same shift. |

`-Dcinnabar.editionSeeds=2000` passes. The model keeps trains of one direction more than 30 minutes apart, and never
reuses a trip id for another train; inside those bounds, a cancelled and an added train look like one that has moved.

A generated network of 9,000 trips without numbers, renumbered and moved by three minutes (72,000 departures), found
four more:

| Result | Cause | After the fix |
|---|---|---|
| The feed was refused. | Two lines that met twice at equal times counted as one train. | A common leg is required. |
| 80 s | Each train was aligned with all that crossed it at one station. | 26 s, with two common calls required first. |
| 7,456 unmatched | Other lines on a shared section were nearly as close. | 136, by preferring equal stops. |
| 136 unmatched | A train got the former times of another line. | 0, by ignoring a pair of which both have a better one. |

Four times the trips took 32 s instead of 11 s to load, and 95 s instead of 25 s with every train changed, so the cost
is linear (single runs, one replica, load average about 25).

## The time of an unchanged import

An import of 72,000 unchanged departures took three times as long as in 0.1.2, which matched nothing. The profile is flat:
the feed takes 32% of the main thread, the matching 36%, reading and hashing the departures 18%, and the plan 12%.
The largest functions were the search by station (19%) and the hashes of definitions (18%). Runs alternate, on 32 shared cores:

| Change | Seconds before | After | Processor time |
|---|---|---|---|
| Searches and hashes on parallel streams; not kept | 18.0; 14.9 | 15.4; 13.3 | 60% more |
| A station is searched once for code and name, a junction only at a train's end, and equal coaches are hashed once | 15.1; 14.0; 13.1 | 13.4; 12.7; 11.9 | 10% less |

The parts of the second were not timed alone. Most of the difference to 0.1.2 remains. Reading the cluster while the feed is
parsed would gain about a fifth, and was not built.

## A guard after the matching

Scripted editions then sold a seat twice in five more ways, all outside the property test's model: its operator
never errs, its stations never change, and each edition covers all dates. In four, the matcher trusted one input
completely: a stale or mistyped row of `--train-names`, the stations' ids and names, or the feed's first date.

| Option | Why not |
|---|---|
| Compare station names without case | It covers one spelling change of many. |
| Refuse every new train within three hours of a booked departure that is withdrawn, kept or moved | Every edition of a line that runs through midnight would ask, and a second operator's feed could not be added. |
| Ignore a row that the evidence contradicts | It guesses which of the two is wrong. |
| **Check the finished matching against the booked departures that no evidence confirms** | Chosen (`DoubleSaleGuard`). It only turns matches into ambiguities, so it cannot make a wrong one. |

The fifth was one number listed twice, 3 to 5 minutes apart. Raising the 90 s threshold for all numbers would refuse
every suburban line whose number is the line's, so it is 30 minutes only for numbers that are not lines.

Still undetectable: a mistyped name for a train that has moved by more than 30 minutes equals the answer "this is
another train", and a trip of a line that is listed twice, minutes apart, equals two trains.

A composition for an unknown train was a warning, and its train got the default coaches. It is an error, raised after
the cluster's list is read, because a departure keeps a name such as `26-2120` that the feed no longer yields.

## Evidence that contradicts the matching

A further check found five imports that exited with 0 and moved bookings or sold a seat twice. Three had one cause: the
matcher stops at the first evidence that decides (an assigned name, a feed name, a number), and dropped every candidate
of another number unless its times were identical. A renumbering with a shift of one minute therefore moved bookings by
ten hours. `ContradictoryEvidence` now compares each retimed or unmatched departure with bookings against the trains
that have its trip id or its approximate times, whatever they were matched with.

| Option | Result |
|---|---|
| Rank times above numbers | Not built: it moves bookings silently in the opposite case, two trains that exchange their times. |
| Refuse whenever another train is closer or has the trip id | Not built: it stops a uniform shift of a dense line, and every feed that assigns its trip ids in sequence. |
| Refuse unless the other train fits a departure of its own at least as well | Chosen. A shift of at most ten minutes with the same number and trip id also loads. |

The first version compared only times, and refused 12 departures of the real feed, all booked, after a shift of ten
minutes with every trip id raised by one: a coupled train got the id of its partner. A train that has all the stops of
its own departure, and only some of the other's, no longer counts. All 1,640 departures of that edition load.

The other two were duplicates within one feed: `IC 412` beside `412`, and an unnumbered trip two minutes behind a
numbered one. Removing the category from the number's key would merge the lines `S1` and `RE1`, so such pairs are
reported, not merged. The check runs after the merge, so that a trip that is merged already is not reported again.
The limits of three and ten minutes are estimates, not measurements. The manual lists what remains undecidable.

## One check of the final state

A third check found five more double sales. Their causes were assumptions that all earlier guards shared, and not
missing rules:

| Assumption | Counterexample | Now |
|---|---|---|
| One date of margin holds every train that runs at the imported times. | A train of three days, and its last section | The margin follows the feed's longest trip, and a row of the list has its arrival time. |
| Only bookings are at stake. | An unbooked departure that stays on sale; a blocked seat | One predicate, `isProtected`. A row says whether a seat is blocked. |
| Fewer than two common timed calls mean unrelated trains. | Untimed stops | Such a call lies between its timed neighbors. |
| A category precedes the number. | `412 (IC)` | Numbers differ only if their digits do. |

`FinalStateCheck` reverses the burden of proof: a loaded train and a remaining departure with a common section are one
train unless listed evidence says otherwise. It replaced the guard's rule for midnight. Pairs within the feed stay in
`PossibleDuplicates`, because `--dry-run` has no cluster; both use the same comparison of times and numbers.

| Option | Result |
|---|---|
| Keep the feed's margin, and only report the long train | Not built: a daily train of three days would stop every rolling import, with no answer that helps. |
| Interpolate missing times | Not built: an estimate can be hours off, and could make the matcher merge two trains. Bounds only raise questions. |
| Two trains if the cluster has both on one date | Failed in the property test: the cluster mixes editions, so the "other train" was the same one a day earlier. Only the feed is evidence. |
| Check only departures that keep their stops | Failed: a number matched a booked departure with the next day's untimed run. Former times count too. |
| Let a blocked departure lose its ends | Failed in 2 of 500 seeds: a later edition listed the section as a new trip. It is a conflict. |

`RandomListingTests` generates these listings in rolling windows. All of its first 40 seeds failed before the change. Six
further inputs written afterwards also loaded, such as one number on two routes between the same stations, and are tests now.
The price is questions: a line that moves by an hour across midnight between two editions used to load, and now asks.

Seconds for 36,000 unnumbered departures on four dates, into one replica, in alternating runs at a load average above 50:

| Feed | Version | First | Repeat | Next edition |
|---|---|---|---|---|
| All stops timed | Before | 8.2, 8.6, 7.5 | 10.9, 11.1, 10.0 | 19.5, 20.8, 19.6 |
| | After | 7.4, 8.2, 7.8 | 9.2, 10.9, 9.8 | 19.2, 19.8, 19.1 |
| Half the stops untimed, and one trip of 102 hours | Before | 5.9 | 7.8 | |
| | After | 7.6 | 9.6 | |

The long trip makes the import read the feed twice, and compare twelve dates instead of six.

## Numbers that are evidently different

Five checks in a row each found one more spelling that sold a seat twice. The last was `RE1 4012` beside `4012`: the
comparison used the key, which drops spaces, so it saw 14012 and 4012. It also required one name's digits to contain all
of the other's, which `RE1 4012` and `RE11 4012` do not.

| Option | Result |
|---|---|
| Strip a line prefix | Rejected: it fixes one more spelling. |
| Keep spaces between digits in the key | Rejected: compositions and names of 0.1 are looked up by that key. |
| List every number that a name's digits can denote, and require that two names share none | Chosen, as `NumberDigits`. A name without digits, or a missing one, differs from nothing. |

A shared line does not count if both names also have a train number, or coupled `RE1 4012` and `RE1 4014` would stop every
import. A shared part, as in the British `1A05` and `1A23`, stops only trips that run together; the 30 minutes for one
number would stop every such pair of successive trains. The cost is more refusals: `RE14012` and `RE24012` may both be
4012, and unnumbered trips of two routes a minute apart now need `--train-names`.

A booked train that changes its category and its times stays ambiguous, even with its trip id. The matcher accepts only
equal keys, because a wrong match moves bookings, while a refusal costs one row in `--train-names`.

## Real feed

VIA Rail Canada, 2026-02-09 to 2026-03-08, matched independently computed values: 1,609 departures of 80 trips, 20,999
stops, 4 to 71 per train, the counts of eight single days, and the UTC times of two trips across the start of daylight
saving time. A seat on the 71-stop train and a journey over two trains read back unchanged after all five replicas were
killed with SIGKILL and restarted.

Loaded by 0.1.2 and imported again after the upgrade, all 1,640 departures of four weeks were unchanged. A derived
edition without numbers, with every trip id raised by one and all times three minutes later, matched all 1,640 once its
five pairs of coupled trains were named, and a sold seat stayed sold.

## Files as people save them

About 50 variants of each of the 11 input files were read and compared with the original's result.

| Found | Fix |
|---|---|
| A train name with decomposed accents missed its composition, and got the default coaches. | All values are normalized to NFC in the reader, not per field. |
| An empty weekday counted as 0, and dropped trains. | An error. |
| A mistyped service in `calendar_dates.txt` left a cancelled train on sale; a zero-byte optional file changed the result. | Warnings. |
| `6.0E+01` and `20260301.0` were refused. | Accepted. As counts, `1,200` and `1.200` stay errors. |

A second pass over 12 files found silent misreads only in numbers used as labels: a coach `1.0` or `1.2E+01`, a train
`1,200`, and both in `--train-names`. They share one normalization now.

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

## Listings that agree at one call

A feed with one time for each stop may give the arrival or the departure of a long dwell, so two listings of one train can agree at only one
call. Every rule had required two, and such a pair sold a seat twice. Trips whose numbers are not evidently different are now compared at any one
call, and by the overlap of their times. The exemption for two departures that were already side by side still used the old measure, so an
edition could move one onto the other unnoticed; it now gets the same shift as the rule that it exempts from.
