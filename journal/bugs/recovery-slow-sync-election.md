# A restarted majority with slow syncs elected no leader

**Found by.** A model-run test of recovery.

**How it showed.** Two of five replicas were down, and the other three restarted with syncs of 150 ms or more. The term
rose about once a second, and nothing was sold.

**Cause.** A voter's timeout and the candidate's protection started when the vote was cast, and ran out while it was
being stored. The candidate then waited for its grace period and granted pre-votes meanwhile. Only the candidate's
timeout backed off.

**Fix.** Both timers start when the vote is durable, and a candidate refuses pre-votes during its grace period, and only
then. `ElectionBackoff` doubles all waits with each election since the last commit. It includes the grace period, which
also waits longer for a peer that answered the pre-vote, since a refusal needs a sync too. No rule about whose vote
counts has changed.

The backoff alone failed with four replicas and syncs of 400 ms: every term had two candidates, because a candidate is
silent while it stores its own vote. Waits therefore grow by twice the local metadata write, and a candidate that grants
a pre-vote delays its next campaign.

**Test.** `LivenessTests.restartedMajorityWithSlowSyncsCommits` fails without the fix. In simulated time, sales resume
after 0.9 to 1.4 s with syncs of 150 ms, and after 5 to 9 s with 400 ms.

**Cost.** None for a failover that takes one election: `ElectionTests.failoverTakesOneElection` keeps its bounds. After
five failed elections a further one can take about 10 s, even if their cause has ended.

**On real processes.** Three of five sold 2.3 s after their restart with syncs of 250 ms, and after 5.2 s with 400 ms. Each
is one run on a loaded machine.
