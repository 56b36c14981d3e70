# A replica with a flipped bit answers from its wrong state (narrowed, still open)

- **Found by** the project's own verification, and reproduced by a model-run test of the core.
- **Symptom.** One bit of a seat matrix was cleared in a running replica. Three checkpoints passed their comparison, and the seat sold twice through that replica.
- **Cause.** A checkpoint's digest is maintained from the writes, so it misses a line that nothing writes. Only a `DIGEST` entry hashes every byte, and nothing scheduled one.
- **Fix.** The leader appends one every minute, unless a peer is recovering. That bounds the window, which was up to 256 checkpoints.
- **Why it stays open.** Within the window, a replica with faulty memory cannot tell that it is faulty: the same fault can hit any checksum that it keeps, or the reply
  itself. Closing it needs replies that a second replica confirms, which is tolerance of Byzantine faults, and the protocol tolerates crashes. ECC memory is the remedy.
- **Tests.** `MarkerSchedulerTests.leaderProposesADigestEveryMinuteUnlessAPeerRecovers`; `DivergenceWindowTests` is expected to fail.
- **Cost.** One background thread reads the images once a minute. Not measured separately.
