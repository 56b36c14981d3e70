# The backoff of a repair of details outlasted the outage of the peers

**Found by** a model-run test of the fix for [damaged details](damaged-details-stop-voting.md).

**Symptom.** A replica found a damaged record, and both peers were then paused for 36 s. It was still not ready 30 s after they were.

**Cause.** Each attempt doubled the wait, up to over 10 minutes, even if no peer could have answered, and nothing shortened it again. Unreadable details share that backoff.

**Fix.** A replica without a leader makes no attempt, and a peer's new connection returns the backoff to its first step: 20 s, plus 4 s for each lower replica id.
A lower maximum was rejected, because each attempt interrupts the replica's service, also where no peer has the record.

**Test.** `DiskScenarioTests.backoffOfADetailsRepairEndsWithTheOutageOfThePeers` fails without the fix.

**Cost.** While a peer keeps reconnecting, a repair that cannot succeed is repeated more often.
