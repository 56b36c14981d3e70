# A follower behind a slow path fell behind if payloads were small

- **Found by** a model-run test of recovery.
- **Symptom.** With sales of 1,000 bytes and a path from the leader at 70% of their rate, a follower was over 1,000 entries behind after 30 s, and refused reads.
- **Cause.** Only payloads of 1.5 KiB or more were shared, and so relayed. Smaller ones queued in append requests, on the one slow path.
- **Fix.** When a follower acknowledges entries 100 ms or more after their commit, the leader shares payloads down to 256 bytes for a minute (`FollowerLagMonitor`).
- **Rejected.** Always sharing them doubles the messages of an ordinary light load.
- **Still open.** Append requests are never relayed. If their headers alone exceed the path, as with entries of a few hundred bytes, the follower falls behind. It would
  have to pull from its peers while it hears its leader. Its `lag_entries` then stays near 0, because the commit index arrives through the same queue; `cinnabar status`
  shows the difference between the replicas' indexes.
- **Tests.** `UnevenLinksScenarioTests.smallPayloadsAreRelayedOnceAFollowerLags`; `followerBehindOneSlowPathKeepsUpWithTinyPayloads` is expected to fail.
- **Cost.** One more message for each small payload and follower while any follower lags, also if that is only distant or has a slow disk. Not measured.
