# A follower behind a slow path fell behind if payloads were small

- **Found by** a model-run test of recovery.
- **Symptom.** With sales of 1,000 bytes and a path from the leader at 70% of their rate, a follower was over 1,000 entries behind after 30 s, and refused reads.
- **Cause.** Only payloads of 1.5 KiB or more were shared, and so relayed. Smaller ones queued in append requests, on the one slow path.
- **Fix.** When a follower acknowledges entries 100 ms or more after their commit, the leader shares payloads down to 96 bytes (at first 256) for a minute (`FollowerLagMonitor`).
- **Rejected.** Always sharing them doubles the messages of an ordinary light load.
- **Still open.** Append requests are never relayed. If the headers of their entries alone exceed the path, as with 150 bytes of details at half their rate, the follower falls behind. It would
  have to pull from its peers while it hears its leader.
- **Tests.** `UnevenLinksScenarioTests.smallPayloadsAreRelayedOnceAFollowerLags`; `followerBehindOneSlowPathKeepsUpWithTinyPayloads` is expected to fail.
- **Cost.** One more message for each small payload and follower while any follower lags, also if that is only distant or has a slow disk. Not measured.

## It returned with probe entries

- **Found by** a model-run repeat of the original script.
- **Cause.** A keyed sale with details logs a probe first (9ab38eb1), which raised the entries per sale from 1.08 to 1.84. A probe has about 135 bytes, which was too small to relay, and each entry, commit
  and read round had an append request of its own.
- **Fix.** A follower over 100 ms behind the commit index gets one request per heartbeat interval (`FollowerProgress.shouldBatchRequests`). The lag is measured from the commit
  index, not from the time of sending, so no member of the fastest majority is ever batched, however distant. Payloads are relayed from 96 bytes instead of 256.
- **Batching alone was not enough.** It passed the script on an idle machine, but failed 3 of 7 runs at a load average of 100 to 270 on 32 cores. With the lower bound too,
  7 of 7 passed, at 100 to 195; the three failures were above 200, which did not recur for a comparison.
  The collapse is still possible on a path with less room: a reference that waits 250 ms for its payload is dropped, the leader sends
  everything in flight again, and the follower's fetches fill the path.
- **Tried.** Also keeping payloads off the direct path while a follower lags passed as well, with about the same lag. It changes the choice of relays, and was left out.
- **Rejected.** Batching for every lagging follower also delays the clients of one with a slow disk, and the last step of a rejoin. Both are exempt.
- **Tests.** `RequestBatchingTests`, and `UnevenLinksScenarioTests.followerCatchesUpAlthoughEachSaleAddsASmallEntry`.
- **Cost.** Such a follower gets entries up to 50 ms later. If the majority suddenly needs it, so do commits and reads, until it has caught up. While any follower lags, payloads of 96 to 255 bytes cost a message each too.

Entries behind after 2,000 simulated sales, with the bound at 256 bytes and a probe under 96:

| Details | Sales/s | Path | Without batching | With it |
|---|---|---|---|---|
| 1,000 bytes and a probe | 250 | 125 kB/s | 509 | 37 |
| 1,000 bytes and a probe | 100 | 50 kB/s | 1,087 | 23 |
| 500 bytes | 250 | 62.5 kB/s | 157 | 14 |
| 300 bytes | 250 | 37.5 kB/s | 1,438 | 57 |
| 150 bytes | 250 | 18.75 kB/s | 1,654 | 1,552 |

## `lag_entries` hid the lag

- **Cause.** It used the leader's commit index, which arrives through the same queue as the entries.
- **Fix.** Replicas exchange their commit indexes once a second (`PeerCommitMonitor`). Only the reported lag uses them: after a forced election they can be too high for
  a few seconds, which must not refuse requests. A follower whose every path is slow still reports too little.
- **Test.** `UnevenLinksScenarioTests.lagIncludesEntriesThatAreQueuedOnThePathFromTheLeader`.
- **Cost.** A new peer message of 9 bytes, once a second on each path.
