# A retry writes erased details to the log again (open)

**Found by:** a model-run test of the HTTP API.

**How it showed:** A sale was retried 26 hours after its erasure. It got its first receipt, but a log file held the details
until the next purge.

**Cause:** A retry is answered by executing its whole command from the log.

**Fix:** None was built. A lookup before each keyed command with details would add a round trip through the log to nearly
every sale. It would also be incomplete: a retry that is rejected after its result is gone, or a new request, still carries
the details into the log. The manual now says that the 25 hours count from the last retry.

**Test:** `KeyRetentionTests.aRetryDoesNotSubmitErasedDetails` is expected to fail.

**Cost:** None.
