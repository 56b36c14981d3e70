# `clock-unsynchronized` said `NOT_APPLIED` to the retry of an applied sale

- **Found by** a model-run test.
- **Symptom.** A sale was repeated under its key while the clocks disagreed. The 503 said `NOT_APPLIED`, although the seat was sold.
- **Cause.** A list named the refusals that precede the lookup of a key, and lacked this one and a reader's 421.
- **Fix.** Every 503, and 429 and 421, now says `UNKNOWN` to a request with a key. The list names the two exceptions, which follow the lookup.
- **Test.** `ProblemTests.everyRefusalOfAnUnavailableReplicaPrecedesTheLookupOfTheKey`.
- **Cost.** None.
