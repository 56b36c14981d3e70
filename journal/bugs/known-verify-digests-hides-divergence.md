# `verify digests` reported equal digests beside a diverged replica

- **Found by** a model-run test.
- **Symptom.** It exposed an inverted bit, waited about 50 s, and exited with 0.
- **Cause.** The repair erased the wrong digest before the command polled it, and the command accepted any later index that all replicas reported. It would also have accepted the digest of a checkpoint, which misses a flipped bit.
- **Fix.** `DigestRound` keeps every digest that it has seen, prefers one that differs, ignores equal ones of checkpoints, and fails if a repair count has risen. Keeping the discarded digest in the status was not needed.
- **Test.** `DigestRoundTests`.
- **Cost.** A repair for another cause during the command also fails it. `DigestComparison` has one more component.
