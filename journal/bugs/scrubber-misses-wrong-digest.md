# The scrubber missed a wrong digest in the manifest

- **Found by** restoring a test of 0.1.2 that was lost when checkpoints were redesigned (model-run).
- **Symptom.** A manifest with a valid checksum and a digest that does not match its images passed every scrub. The next start refused it, when memory no longer had the state.
- **Cause.** Only the loader compared the digest.
- **Fix.** Each pass begins with the loader's comparison, and a difference asks for a new checkpoint.
- **Test.** `ScrubberTests.wrongDigestInTheManifestIsReportedAndTheNextCheckpointRepairsIt`. The helper of `CheckpointDamageTests` that stores wrong hashes now stores their
  digest too, so those tests still have exactly one fault and keep their assertions.
- **Cost.** 256 hashes for each pass.
