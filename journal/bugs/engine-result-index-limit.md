# 8.4 million stored results in one partition stopped every replica, at every start

- **Found by** a model-run test of the engine.
- **Symptom.** Nine million holds with a long retention on one train. The replicas exited with "an index cannot have byteCount", and again while loading.
- **Cause.** An index's length had 22 bits of lines, or 256 MiB. The result store admits 14 million results, whose index takes 32 bytes for each.
- **Fix.** From 128 MiB, the same field counts KiB. A separate field would have made a segment's entry cross cache lines, and more bits would have cut the address. An
  index is not state, so stored data in that condition opens.
- **Test.** `ResultCapacityTests`, at the real capacity.
- **Cost.** No format changes. Speed not measured separately.
