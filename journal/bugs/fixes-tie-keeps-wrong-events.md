# A replica that corrected itself kept its wrong events

- **Found by** a model-run test.
- **Symptom.** After a tie, the second execution gave the right state, but no repair was counted, and that feed lacked a cancellation for good.
- **Cause.** The replay also computed the digests of earlier entries. With two of those running, the disputed one was skipped, and its absence counted as agreement.
- **Fix.** The replay computes no earlier digest, and never skips the disputed one. If a shortage of memory cancels it, the execution is repeated up to twice. Taking an absent result for a wrong state was rejected: both replicas could then delete their events.
- **Test.** `DigestWitnessScenarioTests.secondExecutionDecidesBetweenTwoReplicas`.
- **Cost.** None.
