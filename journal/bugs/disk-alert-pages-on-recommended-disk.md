# The disk alert paged on a disk of the recommended size

- **Found by** a model-run comparison of the manual with the alert rules.
- **Symptom.** `CinnabarDiskAlmostFull` asked for twice the state in free space, more than any of the manual's three disk sizes leaves.
- **Cause.** The rule dated from release 0.1, whose checkpoints were whole copies.
- **Fix.** It pages a little before the replica calls its disk short. The manual has one size, which also covers the room that commands need.
- **Test.** `deploy/alerts-test.yaml`.
- **Cost.** The alert comes later.
