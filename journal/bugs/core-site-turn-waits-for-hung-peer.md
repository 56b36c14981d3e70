# A hung disk delayed its neighbour's rejoin by 30 s

**Found by** a model-run test. A replica with a hung disk announced a rejoin for ever, and the other replica of its site waited for it until the limit.

**Cause.** The stage said nothing about progress, and the limit was the whole promised time.

**Fix.** A rejoin that has neither received nor synced anything for 3 s announces the stage `SILENT`, which 0.3.0 understands too. The limit for a slow peer is 15 s. The script serves after 3.4 s instead of 33.
Sending the received bytes with the stage would have needed a new message.

**Test.** `SiteScenarioTests.rejoinDoesNotWaitForAPeerOfItsSiteWhoseDiskHangs`.

**Cost.** If a site's first transfer takes over 15 s, its other replicas fetch from other sites too. A stuck replica is no gateway, and does not count toward the live majority that a peer needs to take over the leadership for its site.
