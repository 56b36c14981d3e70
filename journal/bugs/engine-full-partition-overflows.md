# A partition with small free blocks never became full, and overflowed

- **Found by** a model-run test of the engine.
- **Symptom.** After a burst of results had expired, loading departures into that partition stopped the replica, and again after a restart.
- **Cause.** `Image.isFull` counted free bytes as room, although blocks never merge, and blocks of 1 KiB hold no seat matrix.
- **Fix.** From state version 4, a long image is full for any block that no free one can hold: a booking's page, a definition or a result. Commands that are allowed in
  a full image can still use up its reserve, so 32 MiB before its end it refuses all of them. The largest image is 2 MiB longer, so that the entry which overflowed under
  version 3 replays; that partition then refuses all commands
  [until it has room again](exhausted-partition-refuses-keys.md).
- **Rejected.** Merging free blocks changes digests, and does not help where live blocks lie between them.
- **Test.** `FullPartitionTests`.
- **Cost.** State version 4. One more comparison for each key of a command; not measured separately.
