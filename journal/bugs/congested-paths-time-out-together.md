# Congested payload paths timed out together (partly fixed)

- **Symptom.** `UnevenLinksScenarioTests.payloadsThatTheirOriginDoesNotShareAreRelayedToo` passed only for some seeds. With 300 other seeds, its backlog
  reached the limit of 50 commands in 61 runs, and in 65 once clock messages had shifted the random numbers.
- **Cause, in part.** A path that still delivered timed out, and its payloads were sent again on equally congested paths.
- **Fix.** While every path is congested and reporting, none times out before 515 ms. That leaves 33 of 300 runs, and the largest backlog fell from 227 to 86.
- **Failed.** Never timing out a reporting path left 31, but a follower behind one slow path fell behind. Ignoring fetches of payloads in flight left 56.
- **Open.** The cause of the remaining runs is unknown. The change was not measured on real processes.
