# A failed preload hid its cause

- **Found by** a model-run test of the operator's tools.
- **Symptom.** On a nearly full disk, `bench` printed only "Self-suppression not permitted".
- **Cause.** The preload and the closing of the load thread threw the same exception object, which try-with-resources cannot add to itself.
- **Fix.** Closing throws a new exception with the same cause.
- **Test.** `LoadGeneratorTests.failedPreloadKeepsItsCauseWhenTheGeneratorCloses`.
- **Cost.** None.
