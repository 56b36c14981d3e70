# A second restore forgot the original cluster

**Found by** a model-run test of the retirement of former clusters. A was restored as B, B was discarded and restored as C, and A returned. One token bought a seat from both A and C.

**Cause.** A restore took the addresses to check and to dial only from the adopted directory's members.

**Fix.** The cluster directory keeps `former-addresses` too, and the next restore adds those.

**Test.** `KeptCredentialsTests.secondRestoreStillDialsTheOriginalCluster`.

**Cost.** A later restore is refused while something answers at an ancestor's address, until that line is deleted.
