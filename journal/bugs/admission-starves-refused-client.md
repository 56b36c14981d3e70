# Under overload by many clients, some are never admitted

- **Found by** a model-run review of the project's own records.
- **Symptom.** When a thousand clients overload a replica together, some get no room for a whole request timeout.
- **Cause.** `AdmissionLimit` did not remember refusals. A client that has just been answered sends again at once and takes the freed bytes, while a refused one backs off.
- **Fix.** Each connection times its wait from a refusal to its next result (`RefusalTimer`). While it holds nothing, its limit grows with that wait, by half after 5 s.
  So the longest wait is admitted first, without a queue or a reservation that a departed client would hold.
- **Tried.** Growing the limit with the number of refusals left timeouts at 199 clients: a client that backs off for 2 s collects refusals too slowly.
- **Tests.** `AdmissionLimitTests.refusedClientIsAdmittedWhileOthersAreAnswered`, whose client now reports its wait, and `ClientListenerTests.reportsTheWaitFromARefusalToTheNextResult`.
- **Cost.** Under such overload, up to 4.5 MiB of requests are unanswered instead of 3 MiB, and the median wait rises because no client is favoured.
- **Limits.** Requests can still time out, since each frame of a client waits anew. HTTP requests share the wait of their network thread, so one HTTP client was still refused
  for 19 s (16 s before). With a much greater overload, all clients would reach the full reserve, and compete for it as before.

One replica whose syncs take 200 ms, and 1,000 Java clients that each keep 100 commands in flight for 37 s; three runs each:

| | Before | After |
|---|---|---|
| Clients without a result for 10 s | 826 to 866 | 0 |
| Longest time without a result | The whole run | 7.5 to 9.3 s |
| Clients with a timeout in the last 25 s | 765 to 784 | 35 to 46 |
| Commands/s | 47,000 to 49,000 | 50,000 to 52,000 |
| Median time for 100 commands | 0.4 to 0.6 s | 1.0 s |
