# A late retry without a version deleted later data

**Found by:** a model-run test of retries.

**How it showed:** After 31 days, retries of `cancel --lines 0` and of an erasure without a version removed an exchanged
ticket and its new details.

**Cause:** Only the stored result guards a command without an expected version, and it was kept no longer than that of a
sale.

**Fix:** From state-machine version 4 the result of a partial cancellation, an erasure or an exchange without a version is
kept for 400 days, and shrinks four times more slowly under load (`KeyRetention`). That outlasts the usual life of a booking.
Requiring the version was rejected: it breaks documented calls, and retries from before the upgrade, whose fingerprint has
none.

A retry after that time still applied again, which was taken to be unavoidable in bounded memory. But an accepted request needs no result
to be refused, only the 8 bytes that already guard a cancelled sale. From version 5, an accepted command without a version, or on a
departure, leaves a hash of its request id and fingerprint among the used ids of its departures (`AppliedRequests`). A retry that finds it gets
`REQUEST_ID_REUSED`.

**Limit:** That of [used ids](retry-used-id-overwritten.md). The hash is on the departures that the booking had at that time. A retry with an even
older reference passes them as it follows the forwards, unless the booking has returned to an earlier departure and so replaced its forward.

**Test:** `KeyRetentionTests.aLateRetryWithoutAVersionDeletesNothing`, `aRetryWithoutAVersionDeletesNothingHoweverLate`,
`anExtensionWithoutAVersionIsNotRepeatedAfterItsResultIsGone` and `aCommandOnADepartureIsNotRepeatedAfterItsResultIsGone`.

**Cost:** Such results stay in memory longer, up to 4 GiB by the formula. State-machine version 5; 8 bytes for each such request on each of its
departures, and 640 for a departure's first. Not measured.
