# From replica id 65 on, the operator's commands failed

**Found by.** A model-run test.

**Symptom.** `status`, `backup`, `archive` and `member` exited with `replicaId=65 is outside 1..64`, while sales ran.

**Cause.** The client bounded a replica id by the number of its endpoints. The OpenAPI document had a third bound, 7.

**Fix.** The client and the replicas share `ReaderIds.MAX_VOTER_ID`, 254.

**Test.** `ClusterAdministratorTests.everyVoterIdCanBeAdministered`.

**Cost.** None.
