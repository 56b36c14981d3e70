# Departures that a killed import suspended stayed off sale beside an ambiguous one

**Found by** a model-run check of the import fixes. An import that retimed 3,001 unnumbered trains was killed while it closed their sales. Two that
were still on sale got bookings, and so became ambiguous. The repeat with `--skip-conflicts` exited with 3, reported the suspended departures as conflicts,
and left them off sale. No seat was sold twice.

**Cause.** A suspension was stored as a withdrawal, and a withdrawn departure is not reopened beside an ambiguous one. Nothing
told a later import whether another train had already gained one of its sections.

**Fix.** A suspension stores the import's id and a hash of the departures on its dates and the adjacent ones: their names,
definitions and whether they are withdrawn. Before it compares, an import reopens each suspended departure whose hash still
holds, which restores a state that was on sale before. A count of gains in the import fence was considered. It would miss a
replacement that an operator creates meanwhile, and an import of other dates would defeat it.

Once a departure of those dates has moved, it may be the train of one that is still suspended. So that one stays closed until
an import can load it, which takes a decision if a protected departure there is unconfirmed. Sales cannot cause this case
as they did the first, because by then every unconfirmed departure that moves is closed.

**Test.** `LoadOrderTests`: the four `reopensASuspendedDeparture...` and `reopensTheOtherSuspended...` tests, and the two
`reopensNoSuspendedDeparture...` tests for the limit.

**Cost.** One more listing in each import, and another if it suspends departures. The import source of a suspended departure
starts with `suspended`.
