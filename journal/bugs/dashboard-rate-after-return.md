# The dashboard showed several times the real rate

- **Found by** a model-run test of the operator's tools.
- **Symptom.** For a second after the page's replica had returned with an erased disk, the command rate was 3 to 5 times too high.
- **Cause.** The page divided the difference of two counts by the time between the arrivals of their responses. A replica that has just started delivers its first response late, and the next
  poll follows after 200 ms. This was derived from the code; the original run was not repeated.
- **Fix.** Each replica sends the time of its monotonic clock with its counts, as `counts_millis`, and its rate is computed from that.
- **Test.** `DashboardTests.showsRecoveriesAndEveryVerdict`, whose counts are spaced differently from its responses.
- **Cost.** Eight more bytes in a peer's report.
