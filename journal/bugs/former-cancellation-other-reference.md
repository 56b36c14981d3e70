# The retry of a cancellation of release 0.1 returned another reference

- **Found by** a model-run test of retries across the upgrade, and reproduced on real processes.
- **Symptom.** A booking was cancelled under 0.1.2 through a stale reference. After the upgrade, the retry's receipt had that stale `reference`, and the first receipt the current one.
- **Cause.** The stored receipt of an ended booking has no reference. Release 0.1 reported that of its last command, and this release reports the caller's.
- **Fix.** From format version 6, a receipt that is adopted from 0.1 stores the reference of the command that found it. The front end could not supply it, because a later
  retry is answered before it follows the reference.
- **Test.** `FormerResultTests.anUpdateFindsTheResultOfItsSecondReference` fails without the fix.
- **Cost.** About 26 bytes in each such result.
