# A retried hold applied again after 1,048,576 later ones

**Found by** a model-run test on real processes.

**Symptom.** A released hold was made again, 155 s after its first call.

**Cause.** The rings of used ids and request records overwrote their oldest entries.

**Fix.** From format version 8 they grow, within the budget for opaque ids, which now also covers extensions and exchanges. A departure refuses new ones at 2^26 records, so that its partition and its index keep room for timed sales. Retailers are refused at half of that.

**Rejected.** Refusing at the ring's former size: a hot train must sell 20 million holds under opaque ids.

**Test.** `BookingHistoryTests.onlyTheOldestIdsAreForgottenAtTheLimitOfVersionSevenAndNoneLater`, `RequestRecordsTests.fullRingGrowsFromVersionEight`.

**Cost.** 8 bytes for each opaque hold and 16 for each opaque key, plus their index, without the former ceiling. The partition pauses whenever that index is rebuilt larger.
In one run of the state machine alone, on a busy machine, one departure took 33,554,432 holds by names before it refused, and then still sold under a timed id. The longest command took 0.8 s
up to 10 million holds, 2.1 s up to 20 million, and 3.7 s after that. An index that grows incrementally, as that of the results does, would remove those pauses.
