# One frame exceeded a retailer's burst a hundredfold

**Found by** a model-run test on real processes.

**Symptom.** With `--rate 10`, 1,000 sales executed at once.

**Cause.** The limiter admitted a frame of any size while its balance was positive. Each reload of the tokens also cancelled the debt.

**Fix.** It never overdraws, and outlasts reloads. A larger frame of commands gets `INVALID` from the index of the burst on, and the client splits it. Of a larger frame of reads, the rest is skipped, which every client sends again. The test then bought 75 seats in 8.4 s.

**Rejected.** Pacing a frame on the replica: its one response would come after the client's timeout.

**Test.** `RequestRateLimiterTests`, `RetailerApiTests.aFrameAboveTheBurstIsAnsweredInParts`.

**Cost.** It first broke frames that a client cannot split: see [fixes-old-client-burst-fails](fixes-old-client-burst-fails.md).
