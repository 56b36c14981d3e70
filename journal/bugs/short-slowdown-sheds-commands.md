# A slowdown of one second failed thousands of commands

- **Symptom.** In two of six runs of `bench sites` on an overloaded machine, 7,199 and 10,170 commands failed as not applied while the site returned.
- **Cause.** No replica refused them. `BacklogLimit` cut the client's requests to half a second of results as soon as a backlog had stood for 500 ms, and it
  measured that rate in the slowdown itself. The requests had 10 s to wait. The reported maximum latency of 10 s is only how the benchmark counts a failure.
- **Fix.** The permitted backlog starts at half of the request timeout, and falls by the time for which it stands. A lasting overload is shed as before, 4.5 s later.
  The benchmark reports `backpressure_commands`.
- **Tests.** `BacklogLimitTests`.
