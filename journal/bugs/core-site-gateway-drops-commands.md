# One cut link swallowed the large commands of other sites

**Found by** a model-run test, and by simulator seed 8044599. With the link between the leader and its site's other replica cut, 23 of 27 sales with 16 KB of details timed out on remote replicas.

**Cause.** That replica was the site's gateway. It acknowledged each payload and could not relay it, an idle path counts as working again after 250 ms, and each resend took the same route.

**Fix.** The leader is its site's gateway while it answers, so the log still crosses to each site once. A payload that has timed out goes to the leader directly, whichever relay lost it.
The direct resend alone would leave each such sale waiting for a second. The script now has 0 failures in 9 sales.

**Test.** `SiteScenarioTests.replicaThatReachesTheLeaderAnswersALargeCommandWhicheverLinkIsCut`. Its first version passed without the fix, because the leader had the lower id of its site and so was the gateway anyway.

**Cost.** The leader relays remote payloads within its site.
