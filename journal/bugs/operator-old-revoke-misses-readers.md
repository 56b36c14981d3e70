# `token revoke` of 0.2.0 succeeded while a reader accepted the token

**Found by** a model-run test on real processes.

**Symptom.** It exited with 0, and the reader returned details to the token.

**Cause.** Voters answered a check in a format that cannot name readers.

**Fix.** While the cluster has readers, they refuse that format.

**Test.** `ReaderCommandTests.aTokenCheckThatCannotNameReadersIsRefusedOnceThereIsOne`.

**Cost.** That command line cannot complete a revocation on a cluster with readers.
