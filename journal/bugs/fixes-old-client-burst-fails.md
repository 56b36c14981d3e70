# A retailer's client of 0.3.0 failed most of a burst

**Found by** a model-run test on real processes. A regression of [clients-rate-limit-batch-overdraft](clients-rate-limit-batch-overdraft.md).

**Symptom.** Of 300 sales at `--rate 100`, 200 failed as `MALFORMED`. `submitTogether` of more reads than the rate timed out, in any release.

**Cause.** The replica assumed that every client can divide a frame above the burst. That of 0.3.0 takes `INVALID` as final, and reads at one log position are repeated whole.

**Fix.** A client that splits says so in its hello. Any other frame gets `OVERLOADED` while the limiter's balance accumulates up to its size. The 300 sales then took 3.8 s.

**Rejected.** An overdraft for old clients, which gives 4,096 commands without a wait to anyone who omits the flag.

**Test.** `RequestRateLimiterTests`, `RetailerApiTests.aFrameThatCannotBeSplitWaitsForTheRate`.

**Cost.** Such a frame executes at once after its wait. If it exceeds what the rate permits within the request timeout, all of it times out, not applied; 0.3.0 executed it and then refused the retailer.
