# A reader that reached no voter served for ever

**Found by** pausing a reader while all voters were replaced. A firewall between the reader and the voters has the same effect.

**Cause.** Another reader supplied its entries and read indexes, so its reads stayed fresh, and `/readyz` and `status --wait --readers`
counted it as ready. But digests arrive only in the voters' heartbeats, so it would never have noticed a divergence.

**Fix.** A reader refuses once no voter that has a leader has answered for 5 s. Refusing as soon as it knows no leader was rejected: reads
would fail in each election instead of waiting for it.

**Test.** `ReaderScenarioTests.readerThatReachesOnlyAnotherReaderRefusesUntilItHearsAVoter`.
