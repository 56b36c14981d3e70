# A replica that could not win interrupted every slow pre-vote

- **Found by** the simulator, with seed 110063985 at commit bbe50890.
- **Symptom.** Three intact replicas of five had no leader after 60 s, at a round trip of 860 ms. A fourth had a longer log and reached only the first of them.
- **Cause.** The first yielded its pre-vote to the fourth, and the other two yielded theirs to the first. A replica may yield again after one election
  timeout, which was shorter than the round trip. No pre-vote lasted until its timeout, so nothing backed off.
- **Fix.** A pre-vote that yields before a majority has answered counts as unanswered, and the interval between yields backs off with the pre-vote's timeout.
  Only timers change, which the Spin model does not have.
- **Test.** `LivenessTests.replicaThatCannotWinDoesNotInterruptEverySlowPreVote`. The seed has a leader after 7 s.
- **Cost.** A replica that has yielded a pre-vote yields to the next peer after 1 s at the earliest, instead of 0.5 s.
