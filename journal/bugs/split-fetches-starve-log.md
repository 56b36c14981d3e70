# Split fetches of details starved the log

**Finder.** A developer, from reading the code.

**How it showed.** In a test, peers refused 20 requests for details. The transferring replica then requested no entries while the details arrived, so its
state fell behind. No simulator seed showed it.

**Cause.** A refused fetch is split in two. Both parts lowered `Transfer.activeFetchCount`, which the original had raised once. The transfer goes before the
log while that count is below 2, so each split gave it one more request for good.

**Fix.** A split raises the count. Only `DetailsFetcher` splits.

**Cost.** None.

**Test.** `TransferProgressTests.splitFetchesDoNotStarveTheLog`.
