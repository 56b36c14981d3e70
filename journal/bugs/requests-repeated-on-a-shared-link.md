# A receiver on a slow link repeated requests that only queued behind another source's

**Found by** `SiteScenarioTests.replicasThatBeginBeforeTheyHearEachOtherFetchOneCopyToo`, whose bound had been raised from 1.2 to 1.4 copies.

**Cause.** Only a response of the same source restarted a request's timeout. The sources share the receiver's link, so all 16 requests
to the farthest one timed out while the others' responses arrived, and 12% of the details came twice.

**Fix.** A timely response of any source restarts the timeouts of the requests that were not sent earlier. A silent source is still
detected one timeout after the responses to the earlier requests. The test has its bound of 1.2 for both replicas together again.
