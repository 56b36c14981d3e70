# The list of departures

## Problem

The state had no index, so an import could read only the departures that it already knew. It could not find a train
that had left its feed, and could not tell its own definition from an operator's. It restored a coach that an operator had
shrunk, and loaded a retired departure again.

## Finding the departures

The options were compared by their costs on paper; only the last was built, and it has not been timed.

| Option | Why not |
|---|---|
| An index segment per service date | Each load and retirement declares a second key. Stored departures are in no index, and a sweep, which sees one segment, cannot add them. |
| An index outside the state, on each replica | It must be rebuilt from every segment before a recovering replica can answer. |
| Read a snapshot | While it is open, each first write copies its segment. |
| One read per sweep bucket | 256 round trips for an empty cluster, and no bound on a page. |
| **A scan of up to 1,024 segments, in order of bucket and key** | Chosen. |

The dispatcher replaces a scan by one ordinary read per segment and joins the results, so no scheduler changed, and a page
is linearizable like any read. A sale waits for at most one segment's read, which decodes an id and looks for the first live
booking. Only one scan in a batch runs, which bounds the dispatcher's work. 200,000 departures take 196 reads; a row has 34
bytes besides its train number and import source, and a segment that the filter excludes has 6. The cursor is a segment key, so
it holds on any replica, although replicas differ in their empty segments.

The costs: a filter saves bytes but not reads, and the order is arbitrary, so the command line sorts. A row says whether
there are bookings and not how many, because counting reads every record.

## What an import compares

A revision counter would detect a race, but not say what an operator changed. The row therefore carries a `DepartureState`, and
an import's commands carry it back as their condition. A change that was undone in between passes, which is right.

The first design had one status for sales. It lost the case in which an operator reopens a withdrawn train: the next import
would have withdrawn it again, silently. Hence `removedFromTimetable`. The first retired record had only the id; an import needs the
stops to recognize a renumbered train, so it keeps the definition.
