# The exact retry of an exchange that release 0.1 had rejected counted as another request

- **Found by** a model-run test of retries across the upgrade.
- **Symptom.** An exchange of two seats omitted `seat_count`, and 0.1.2 rejected it. Its retry got `idempotency-key-reused`. Nothing was applied.
- **Cause.** The completed line had the former request id, but another fingerprint. Only keys from another scope were first looked up with the lines as 0.1 resolved them.
- **Fix.** `CommandExecutor.executeIncompleteExchange` makes that lookup for every key, which also removes two special cases.
- **Test.** `FormerResultTests.aRejectedExchangeThatOmitsItsSeatCountStaysRejected`.
- **Cost.** A keyed exchange with an incomplete line takes two log entries instead of one. With details it takes four instead of two, and logs them twice.
