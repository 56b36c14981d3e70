# The archiver took no base while a learner was down

**Found by.** A model-run test.

**Symptom.** Every attempt ended with "no majority reports the digest", while two of three voters sold.

**Cause.** `BaseFetcher` and `LogFollower` counted all members.

**Fix.** Both use the quorum of the newest membership.

**Test.** `MemberCommandTests.learnersCountInNoMajorityOfAnArchiveOrOfAReadersRemoval`.

**Cost.** None.
