# The retry of a request that release 0.1 accepted logged erased details again

- **Found by** a model-run test of retries across the upgrade.
- **Symptom.** A sale of 0.1.2 was erased after the upgrade, and retried within its result's 10 minutes. The receipt was right, but each log had another copy of the details.
- **Cause.** Only the command with its details has the fingerprint that 0.1 stored, so the probe got no answer.
- **Fix.** The front end computes that fingerprint, and sends it in the unused deadline field of the probe's wrapped envelope. From format version 6 the probe adopts the former
  result, or is refused if the fingerprints differ. That holds at the memory limit and under a key's former scope too. A probe of an earlier client has no fingerprint, and is
  still followed by the details.
- **Test.** `FormerResultTests.theRetryOfASaleSendsNoDetails` and `KeyScopeTests.aSaleOfTheFirstReleasesIsRetriedWithoutItsDetails` fail without the fix.
- **Cost.** Format version 6. The client depends on hash4j (430 KB), and a keyed command with details is encoded and hashed once more. Not measured.
