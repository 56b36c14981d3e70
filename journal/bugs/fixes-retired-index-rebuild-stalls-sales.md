# Reads on two retired departures stalled other trains' sales

- **Found by** a model-run test of the fix of [a restart's memory](limits-restart-raises-memory.md). No release had it.
- **Symptom.** Two retired departures of one partition had 500,000 holds each. At 90 reads a second, on each in turn, a sale on another train waited 8 s or failed.
- **Cause.** A partition kept one index of a retired departure, and a sweep dropped that too. So each read built an index of a million entries.
- **Fix.** Only a history of up to 4,096 entries has a temporary index. A larger one is indexed like that of a departure on sale: a load and a sweep build it, and it counts in the utilization, equally before and
  after a restart. An index that grows beyond the bound loses its mark, so no other departure's request frees it. The slowest sale of the case now takes 0.10 s, and 0.07 s in its control.
- **Rejected.** Several temporary indexes within a byte budget: requests that cycle through more than the budget still rebuild each time. A search without an index: it is linear in the history too.
- **Tests.** `IndexMemoryTests.readsBuildNoIndexOfALargeRetiredDeparture` and `aTemporaryIndexThatBecomesLargeIsKept`.
- **Cost.** A retired departure with more than 4,096 records takes 6 to 11 bytes of index for each, as it did after a restart of 0.3.0. A request on a smaller one may still build its index.
