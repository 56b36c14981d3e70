# Running the benchmark on SOFAJRaft and Aeron Cluster

The targets are ratios to the best peer, so a peer that is slow through our own configuration would fake a gain. All numbers are single runs. "Quiet" is a 32-core machine with nothing else; "loaded" had a load average of 30 to 110.

## What both share

Both run `SynchronousEngine` with the workers' prefetcher, a prefault thread, and a replica's JVM options file, so that they gain from any tuning of the inventory. Cinnabar's parallel engine is not given to them: neither library has such a thing, and it is part of what is compared. That choice decides the rejoin figures. A SOFAJRaft follower that caught up spent 97% of its time in the state machine, at about 250,000 commands/s (loaded, before the prefetcher was improved), and it gains only the difference to the offered rate.

A peer has rejoined at its first sample with a lag under 100 ms. Requiring the 10 s window as well would have charged it for its own snapshots.

## Batching and idling

Quiet, 200 MB, 8 s at 200,000/s. Each p99 is a few stalls, so only the medians guided the choice.

| Peer | Setting | p50 | p99 |
|---|---|---|---|
| SOFAJRaft | A batch each 0.25 ms | 5.9 ms | 51 ms |
| SOFAJRaft | Each 1 ms (chosen) | 4.1 ms | 81 ms |
| SOFAJRaft | Each 0.5 ms, 4 in flight, ZGC | 7.8 ms | 68 ms |
| Aeron | Each 0.1 ms; idle agents yield 10 times and park up to 0.05 ms | 4.6 ms | 113 ms |
| Aeron | Each 0.25 ms; 2 yields and up to 0.2 ms (chosen) | 2.6 ms | 14 ms |

Busy spinning, Aeron's usual advice, was not tried: five replicas have more agents than the machine has cores.

## SOFAJRaft

- **A wrong guess.** Raising `maxByteCountPerRpc` from 128 KiB to 4 MiB looked like a free gain. It made the copy of a snapshot of under 20 MB take 3 to 18 s, and the smoke test's replica never caught up. The leader grows the chunk's buffer by `jraft.byte_buf.size`, 1 KiB, and copies it at each step. With that property at 4 MiB the same installation takes 0.2 to 1.3 s, and one of 2.5 GB takes 11 s (25 s in one case).
- If the leader takes a snapshot while a follower installs the previous one, the follower installs again. That happened in the full-size intact run: local snapshot loaded at 5 s, first installation done at 31 s, second at 44 s, rejoined at 73 s. The empty-disk run installed once, by 12 s, and rejoined at 50 s. Only the interval of 30 s was measured.
- Background snapshots are not free: in the rejoin run, which has them, the p99 before the kill was 2.8 s and 142 ms. So `latency` and `throughput` run with the library's default interval of an hour.

## Aeron Cluster

- A replica with an empty disk would replay the whole log, preload included. Instead it asks for a snapshot and copies it with `ClusterBackup`. At full size the cluster stopped for 4 s, the copy took 13 s and the load 2 s. This is its best case for the rejoin time and its worst for the survivors.
- With a heartbeat timeout of 1 s and preallocated term buffers, a restarted follower logged "failed to join catchup log" and repeated its election (loaded). It now has 2 s and sparse buffers; the two changes were not measured apart.
- The mark files of a killed process count as live for 10 s, so they are kept in memory and deleted at the start.

## Open

- Both peers stall for 100 to 270 ms now and then, which decides their p99 and their `throughput`. For SOFAJRaft it is not garbage collection (young pauses were 11 to 49 ms; a stall of 272 ms had none). RocksDB's flushes on the one shared disk and JIT deoptimization are the suspects; neither was confirmed. Cinnabar showed similar stalls in the same benchmark.
- SOFAJRaft's other log stores were not tried.
- Aeron's intact-disk rejoin works at small sizes and was not measured at full size.
