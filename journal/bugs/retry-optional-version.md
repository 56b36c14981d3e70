# A late retry without a version deleted later data

**Found by:** a model-run test of retries.

**How it showed:** After 31 days, retries of `cancel --lines 0` and of an erasure without a version removed an exchanged
ticket and its new details.

**Cause:** Only the stored result guards a command without an expected version, and it was kept no longer than that of a
sale.

**Fix:** From state-machine version 4 the result of a partial cancellation, an erasure or an exchange without a version is
kept for 400 days, and shrinks four times more slowly under load (`KeyRetention`). That outlasts the usual life of a booking.
Requiring the version was rejected: it breaks documented calls, and retries from before the upgrade, whose fingerprint has
none. **A retry after that time still applies again.**

**Test:** `KeyRetentionTests.aLateRetryWithoutAVersionDeletesNothing`; `aRetryWithoutAVersionDeletesNothingHoweverLate` is
expected to fail.

**Cost:** Such results stay in memory longer, up to 4 GiB by the formula. Not measured.
