# Idle consumers used up the memory of all reads

- **Found by** a model-run test.
- **Symptom.** The 66th consumer that waited with `limit=1000` got 503, and so did other reads.
- **Cause.** A request reserved 2 KB for each event of its limit, before and throughout its wait.
- **Fix.** It reserves once it has events, for their number, lines and seats.
- **Tests.** `ReadBoundsTests.waitingConsumersReserveNoMemory`.
- **Cost.** None measured.
