# The retry of a rejected exchange with an incomplete line missed its stored rejection

**Found by:** a model-run test of retries by names.

**How it showed:** In two forms; nothing applied twice.

- An exchange that expected version 2 got `version-mismatch`. Another one created that version, with lines that imply no seat
  count. The retry got 400 instead of the stored 409.
- Release 0.1 rejected an exchange as sold out. After the upgrade and `enable-tls`, its retry was applied.

**Cause:** The front end completed the lines before it looked for a result. Ambiguous lines threw before any attempt. Completed
lines had another fingerprint than the command of 0.1, so the lookup under the former id took that result for another
application's.

**Fix:** In both cases `CommandExecutor.executeAfterLookup` first sends the lookup that never executes, with the lines as 0.1
resolved them. It stores nothing if it finds nothing, so a request that got 400 can be corrected under its key.

**Test:** `NamedExchangeTests.aStoredRejectionPrecedesAmbiguity` and
`KeyScopeTests.anIncompleteExchangeOfTheFirstReleasesGetsItsRejection`.

**Cost:** An ambiguous exchange with a key takes one log entry before its 400. With details it takes two, and they reach the log
like those of a rejected exchange. Under a key that another request has used, it gets 422 instead of 400.
