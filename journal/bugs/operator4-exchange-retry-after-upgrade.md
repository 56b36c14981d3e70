# An exchange that 0.1 had applied was rejected when it was retried after the upgrade

**Found by:** a model-run test of upgrades, on real processes.

**How it showed:** An exchange whose line omitted a stop, the class or the seat count was retried seconds after the upgrade. It got
`version-mismatch`, or `booking-not-found` if it had changed the train, both with `NOT_APPLIED`.

**Cause:** The front end reads the booking to complete such a line, and stored the rejection that it found there. That attempt has no
command, so nothing looked for the result of 0.1.

**Fix:** Before it stores that rejection, the front end sends the command of 0.1, whose lines are not completed, with
`FORMER_RESULT_MARKER`. That attempt takes the former result and never executes. An ordinary attempt is unsafe: the booking can
reach the expected version meanwhile, and would be exchanged for one seat over the whole route. A probe cannot tell a former result
from none, and a lookup would not keep the result beyond its 10 minutes.

**Test:** `FormerResultTests.anIncompleteExchangeGetsItsReceiptForThirtyDays` and `KeyScopeTests.anIncompleteExchangeOfTheFirstReleasesGetsItsReceipt`
fail without the fix. `ConcurrentChangeTests.aRejectedExchangeDoesNotApplyItsUncompletedLinesOnceTheVersionMatches` covers the race.

**Cost:** A new marker in the log. The first rejection of such an exchange takes up to two more round trips, and its details can reach the log, as
those of an exchange with complete lines do. Not measured.
