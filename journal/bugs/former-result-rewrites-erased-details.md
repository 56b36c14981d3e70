# The retry of a request that release 0.1 accepted logs erased details again (open)

- **Found by** a model-run test of retries across the upgrade.
- **Symptom.** A sale of 0.1.2 was erased after the upgrade, and retried within its result's 10 minutes. The receipt was right, but each log had another copy of the details.
- **Cause.** Only the command with its details has the fingerprint that 0.1 stored, so the probe gets no answer.
- **Open.** No fix was built. Answering the probe without the fingerprint would give another request's receipt. A probe could carry that
  fingerprint, which changes the command's format. The copy is at most 10 minutes younger than the erasure, and is purged like any other.
- **Test.** `FormerResultTests.theRetryOfASaleSendsNoDetails` is expected to fail.
