# Trains that have left

## Problem

Nothing consulted stop times. A train that left months ago was on sale, `retire` deleted paid bookings without a count, and
a `retireTime` could delete them while the train ran.

## Sales

Setting `salesCloseTime` in the importer would have missed stored departures and those loaded by hand, and one time cannot
close the first stop while later ones sell. The rule is in the state machine instead.

| Decision | Alternative | Reason |
|---|---|---|
| The header caches the earliest leave time; only a running train decodes its stops | 8 bytes per stop | That adds 32 MB at 200,000 departures of 20 stops, for the few that are running. The decoding allocates, and has not been timed. |
| Old headers derive their times on each access, until a sweep converts them | Convert on the first write | A sale does not declare the header for writing, and a read cannot write. |
| Without times, sales end 36 h after the service date starts in UTC | Never | The date has then ended in every time zone. A train that runs for days needs its times. |
| `SetDelay`, outside the definition | Load new times | That changes the hash, makes the definition a manual change, and conflicts with the next import. |
| The cause is `SALES_CLOSED` | A new cause | Callers already handle it, and availability reports it as `salesOpen`. |

Purchase and extension were allowed after sales closed, for payments in progress. With repeated extensions that would sell
a departed train at any later time, so both now stop when the train leaves, and when an import has withdrawn it.

## Retirement

The confirmation is the count of purchased bookings and not a flag, because a hold can be purchased between the
operator's look and the command, and a script cannot pass it by habit.

A future deletion has no count to confirm. So a retire time before a stop time is rejected, and any other waits for the
arrival, which covers stored definitions, delays and trains without times. One effect is accepted: a departure whose early retire time
passed just before the upgrade, and that no sweep had freed, exists again until it arrives.

Rejected retirements silently emptied the random tests and the simulator of retirements, which their coverage assertions
showed for the former. Both now confirm the reported count.
