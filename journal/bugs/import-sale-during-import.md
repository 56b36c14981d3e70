# A sale during an import was sold again

**Found by** a model-run test of imports, which sold a departure's first seat between the comparison and the load. The
booking moved to another train, or a second train gained its section.

**Cause.** The checks examined only departures that were protected when listed, and `ImportDeparture` had no condition on
bookings or blocks. All replacements were sent together, so one could gain a section that another never lost.

**Fix.** The new commands `ReplaceDeparture` and `SuspendDeparture` can require an empty departure, and the first never
drops a block. `PlanExecutor` shrinks and withdraws first. Two departures may exchange sections or times, so no order of
replacements is safe by itself: it closes the sales of each unconfirmed one that moves, rereads the bookings, and only then
replaces them. A rejection defers the gains on the adjacent dates, and reopens what was closed for them. Requiring emptiness
of every unbooked departure was not chosen, because each first sale on a slightly retimed train would then fail an import.

**Test.** `LoadOrderTests`, `RandomDisruptionTests`, `DepartureStateTests`, `ModelAgreementTests`.

**Cost.** Two new opcodes. An unconfirmed departure that moves takes two commands, and is off sale between them, or until
the repeat of an interrupted import. Seconds for 36,000 unnumbered departures into one replica, in alternating runs at a
load average of about 40; the next edition changes every trip id and time:

| Version | First | Repeat | Next edition |
|---|---|---|---|
| Before | 5.8, 6.3, 5.3 | 7.8, 7.0, 6.3 | 13.7, 11.6, 10.4 |
| After | 5.6, 6.0, 5.3 | 7.3, 6.5, 6.8 | 13.6, 12.9, 13.1 |
