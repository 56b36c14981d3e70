# A burst of reads on one departure stalled sales on others

- **Found by** a model-run test of the clients.
- **Symptom.** With 50,000 manifest reads in flight on one train, 5 to 9 sales of another completed in 12 s, instead of 450.
- **Cause.** The worker of the reads' chain always had a full group, so it took nothing from the pool. One queued sale was too little to wake another worker.
- **Fix.** A worker that leaves operations in the pool wakes another, unless one is polling. A sale in the reads' own partition still waits for the reads before it.
- **Test.** `ConcurrencyTests.anotherWorkerTakesASingleCommandBesideALongChain`.
- **Cost.** More wake-ups beside a hot train; not measured separately.
