# Holds overwrote the id of a cancelled purchase

- **Found by** a model-run test of retries.
- **Symptom.** After a million short holds on one train, a late repeat of a cancelled `Buy` was purchased again.
- **Cause.** Holds and ended purchases shared one ring of 1,048,576 ids.
- **Fix.** From state version 4, purchases have a ring of their own. The root block has no free field, so its fields are in the block of the forwards.
  A flag in the entries would have needed no second ring, but a run of flagged entries would make an insertion unbounded.
- **Limit.** A departure forgets the oldest of over 1,048,576 cancelled purchases. Remembering all takes unbounded memory, and refusing would stop the train's sales.
- **Test.** `BookingHistoryTests.holdsDoNotOverwriteTheIdsOfCancelledPurchases`.
- **Cost.** State version 4; 8 more bytes for each cancelled or retired purchase that began as a hold, and 640 for each departure that has any.
