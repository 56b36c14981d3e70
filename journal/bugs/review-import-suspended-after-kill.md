# Departures that a killed import suspended stay off sale beside an ambiguous one (open)

**Found by** a model-run check of the import fixes. An import that retimed 3,001 unnumbered trains was killed while it closed their sales. Two that
were still on sale got bookings, and so became ambiguous. The repeat with `--skip-conflicts` exited with 3, reported the suspended departures as conflicts,
and left them off sale. No seat is sold twice.

**Cause.** A suspension is stored as a withdrawal, and a withdrawn departure is not reopened beside an ambiguous one.

**Fix.** None; not attempted. A later import cannot tell whether another train has already gained a section of the suspended departure, so a safe
fix must store that. Deciding the ambiguous departures and repeating the import reopens them.

**Test.** `LoadOrderTests.reopensASuspendedDepartureIfTheRepeatedImportSkipsAConflict`, expected to fail.
