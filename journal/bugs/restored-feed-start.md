# A restored cluster did not know where its feed starts

**Symptom.** While one of three replicas was down, a cursor from before the restore got 503 in place of 410. If another had
lost its disk, it stayed incomplete, and a read from the oldest event got 503 too.

**Cause.** A backup has no events, and only an intact majority could conclude that nobody has them. An upgrade already
recorded its start, but reads did not use that.

**Fix.** `restore` records the start as an upgrade does, and a read before it asks no peer.

**Test.** `ArchiveTests.aRestoredClusterKnowsTheStartOfItsFeedWhileAReplicaIsDown`.
