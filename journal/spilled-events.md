# Events spill from the heap

**Problem.** The windows bound the bytes of the commands in flight, but not what they produce. A retirement of 50 bytes emits an event for each booking, and releases its details. One
replacement emitted 1 GB from 122 MB of state, and can be repeated. Such an entry is committed, so every replica exits, again at each replay
([many commands](bugs/limits-bulk-retire-heap.md), [one](bugs/leads-one-replacement-exhausts-heap.md)). A fix must therefore work for logs that exist, and cannot change a rule.

| Option | Verdict |
|---|---|
| Weigh commands by their bookings when building entries | It helps neither one large command nor a stored log. Not built. |
| Native chunks alone | The heap survives, but the memory has no bound, and the kernel's kill would recur at each replay too. Kept as the fallback. |
| Pause workers, and stream the events of an incomplete entry | Events leave in log order, but commands run in any. One command would have to block in its middle, which the simulator cannot do. Not built. |
| Spill to files | Chosen. The scheduler is unchanged, and ordinary entries never reach the new code's slow path. |

**Design.** Each worker appends to an `ItemBuffer` for each batch, as before. Only a buffer that outgrows its first array touches the shared counter. Beyond 256 MiB, or an eighth of the heap, full
chunks of 256 KiB go to files of 32 MiB, and so does the rest of a grown buffer when its worker turns to another batch. Without that second rule, thousands of entries could each hold one chunk.
The files are unlinked at once, so a crash leaves nothing, and chunks have a checksum. `OrderedItems` reads them twice, first to locate each operation, and frees a file with its last item.

The spill is freed only as the feed writes, and a checkpoint waits for the feed. So it must never take the last space of a disk: below 512 MiB free, it uses native memory.

The releases of details use the same buffers. An entry's details are now all appended before its releases are passed on; a release never preceded its append.

**Limits.** On a disk that is nearly full, the events in flight are in native memory that `state-memory-bytes` does not count. No entry is dispatched until the feed has written all but 64 MiB.

**Speed.** One comparison of `bench throughput --state 200MB` on 32 cores was inconclusive. The search ended at 423,000 and 220,000 commands/s before, and at 348,000 after; three further runs, of both builds, exceeded the 170 s that they were given.
