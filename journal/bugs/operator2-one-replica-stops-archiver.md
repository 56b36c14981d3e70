# One replica with an outdated tokens file ended the archiver

**Found by.** A model-run test.

**Symptom.** Every start exited with `UNAUTHENTICATED`, although the other two replicas accepted the token.

**Cause.** One replica's permanent refusal counted as the cluster's, and a start always asks the lowest id first.

**Fix.** It warns and asks the next replica. It exits once a majority has refused since its last progress. A base still needs a leader that accepts
the token.

**Test.** `MemberCommandTests.archiverSkipsAReplicaThatLacksItsToken`.

**Cost.** None.
