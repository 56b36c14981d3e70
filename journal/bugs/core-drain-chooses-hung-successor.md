# A stopping leader handed over to a hung disk

**Found by** a model-run test. After SIGTERM, nothing sold for 5.1 to 5.9 s.

**Cause.** Successors were ranked by site before progress, and each tick renewed the transfer's timeout.

**Fix.** `SuccessorChoice` ranks first by whether a follower has stored what was committed 200 to 400 ms ago, and puts one that has missed the timeout of 500 ms last. The script's gap is 0.27 s.

The first version still took 783 ms in the simulator: the former leader exited before its successor in another site was elected. It now stays for that election, within the same timeout.

**Test.** `SiteScenarioTests.stoppingLeaderHandsOverPastAPeerOfItsSiteWhoseDiskHangs`.

**What remains.** A disk that began to hang in the last 400 ms is not known to. Its replica may get the handover, and the simulated gap is then 1.3 s.
