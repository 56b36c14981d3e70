# Requests by names did not follow the order of rejections

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** An unknown stop hid closed sales, an earlier line's rejection, and `booking-ended` for a late retry.

**Cause:** The front end resolved every line before the state machine checked anything.

**Fix:** `LineExecutor` sends the command with a placeholder from the first unresolved line on. Its hash is wrong, so the
state machine makes all earlier checks and then answers `DEFINITION_CHANGED`, which is not stored. One read then tells
whether that line's sales are closed, and the front end stores the rejection with its message. A placeholder with the right
hash would save a log entry, but its stored result would have no message.

**Test:** `NameResolutionTests.anUnknownNameIsRejectedInItsOrderOfPrecedence` and
`aDepartedStopPrecedesAnUnknownNameOnlyOnItsOwnLine`.

**Cost:** One more log entry for a request with an unknown name; not measured. At the memory limit such a request gets
`memory-full`.
