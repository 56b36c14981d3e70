# Old clock readings in votes let a new leader sell expired holds

- **Found by** a model-run test of the core.
- **Symptom.** Two of three replicas returned after 10 s, and all three were paused for 30 s between the votes and their count. The
  leader began 10.7 s behind, and for up to 100 ms sold holds that had expired 4 s earlier. Every clock was right.
- **Cause.** The pause advanced log time past the votes' readings, so they counted as agreeing, and `LogClock.start` did not wait for
  fresh ones. A pause during that wait ended it in the same way, which a test then showed after a suspension.
- **Fix.** A clock agrees only if the most that it can show now is not ahead: its vote's reading, or its pre-vote's plus the time since
  the pre-vote began. A pause of over a second restarts a pending wait. Adding the election's whole duration to each vote also worked, but
  made every leader on slow disks wait.
- **Tests.** `LogTimeTests.firstCommandAfterAnOutageHasTheCurrentTimeIfTheVotesAreOld` and `pauseAfterASuspensionDoesNotEndTheWaitForTheClocks`.
- **Cost.** If the answers to its pre-vote took over a second, a new leader waits one round before its first command.
