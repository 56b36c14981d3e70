# An intact replica that had missed 1,024 terms counted as forked

**Found by** a model-run test of the fix for forks, before its release. One replica was down during 1,040 transfers of the leadership. It then completed no majority, and
moved its intact data away once the third replica had returned.

**Cause.** A lineage kept only its last 1,024 terms, and a disk that ended before them was refused as incomparable. The proof that would replace its data needs a majority, which needed that replica.

**Fix.** Missing terms are no conflict. To keep old forks visible, a lineage first drops the terms whose leader had caught up since its start: a new history begins with one that has not.

**Tests.** `ForkScenarioTests.intactReplicaThatMissedMoreTermsThanALineageHoldsCompletesAMajority` and `LineageTests.prunedLineageAcceptsEveryPrefixAndStillShowsAnOldFork`.

**Cost.** After 512 further elections of restarted leaders, the first term of a fork can be dropped. A disk of that abandoned history is then compared only by terms and log times.
