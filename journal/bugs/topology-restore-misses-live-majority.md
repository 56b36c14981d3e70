# `restore --keep-credentials` accepted a selling cluster after `member add`

**Found by.** A model-run test.

**Symptom.** Two of three voters, or all three after a move, counted as a minority, and both clusters sold one seat.

**Cause.** The guard took the majority of all ids in `cluster.properties`, learners and removed replicas included. The removal of a reader and the
archiver counted learners too.

**Fix.** The guard counts nothing: any former replica or reader that answers, or has data in the directory, refuses the restore. The other commands
use `ClusterAdministrator.isMajority`.

**Other options.** Evaluating the newest membership needs a token or readable metadata, and a minority can be forced to vote.

**Test.** `KeptCredentialsTests.dataOfOneUnlistedReplicaRefusesTheRestore`;
`MemberCommandTests.learnersCountInNoMajorityOfAnArchiveOrOfAReadersRemoval`.

**Cost.** A surviving minority must now be stopped and erased before the restore.
