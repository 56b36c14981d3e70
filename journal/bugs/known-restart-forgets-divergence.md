# A restart forgot a divergence

- **Found by** a model-run test.
- **Symptom.** A voter was killed just after it had found its divergence, while its syncs were slow. It then served the wrong checkpoint, although `checkpoint.diverged` existed.
- **Cause.** Only the next metadata write recorded the repair, a start ignored the marker, and the digest of a loaded checkpoint was never compared.
- **Fix.** A start that finds the marker repairs. That alone would miss a crash before the detection, so every start also compares its checkpoint, and requests a digest if no peer has that entry.
- **Test.** The three `start…` tests of `DigestWitnessScenarioTests`.
- **Cost.** A start can cause one more digest.
