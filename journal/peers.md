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

Busy spinning, Aeron's usual advice, was not tried: five replicas have more agents than the machine has cores. Yielding comes close to it; see [Stalls](#stalls).

## SOFAJRaft: the first configuration


- **A wrong guess.** Raising `maxByteCountPerRpc` from 128 KiB to 4 MiB looked like a free gain. It made the copy of a snapshot of under 20 MB take 3 to 18 s, and the smoke test's replica never caught up. The leader grows the chunk's buffer by `jraft.byte_buf.size`, 1 KiB, and copies it at each step. With that property at 4 MiB the same installation takes 0.2 to 1.3 s, and one of 2.5 GB takes 11 s (25 s in one case).
- If the leader takes a snapshot while a follower installs the previous one, the follower installs again. That happened in the full-size intact run: local snapshot loaded at 5 s, first installation done at 31 s, second at 44 s, rejoined at 73 s. The empty-disk run installed once, by 12 s, and rejoined at 50 s. Only the interval of 30 s was measured.
- Background snapshots are not free: in the rejoin run, which has them, the p99 before the kill was 2.8 s and 142 ms. So `latency` and `throughput` run with the library's default interval of an hour.

## Aeron Cluster: the first configuration


- A replica with an empty disk would replay the whole log, preload included. Instead it asks for a snapshot and copies it with `ClusterBackup`. At full size the cluster stopped for 4 s, the copy took 13 s and the load 2 s. This is its best case for the rejoin time and its worst for the survivors.
- With a heartbeat timeout of 1 s and preallocated term buffers, a restarted follower logged "failed to join catchup log" and repeated its election (loaded). It now has 2 s and sparse buffers; the two changes were not measured apart.
- The mark files of a killed process count as live for 10 s, so they are kept in memory and deleted at the start.

## Stalls

The first configuration stalled for 100 to 270 ms now and then, which decided both peers' p99 and `throughput`. The runs below are on a 32-core virtual machine with nothing else, with the generator on ZGC. In some, the virtual processors waited for the host's for over 100 s in all ("contended").

| Peer | Setting | State | p50, p99 at 200,000/s |
|---|---|---|---|
| SOFAJRaft | Default RocksDB options | 500 MB | 3.8, 225 ms |
| SOFAJRaft | Memtables of 32 MiB, a sync for each 1 MiB of a flush, no compression, pretouched heap (chosen) | 500 MB | 3.8, 11.9 ms |
| SOFAJRaft | The same with a young generation of 4 GiB instead of 1 | 2 GB | 3.7, 37.6 ms |
| Aeron | Parking agents (contended) | 500 MB | 4.9, 112 ms |
| Aeron | Yielding agents, one network thread (contended) | 500 MB | 4.7, 14.1 ms |
| Aeron | The same, batches of 1 ms, pretouched young generation of 4 GiB (contended; chosen) | 2 GB | 4.2, 13.7 ms |

- SOFAJRaft's defaults call `optimizeLevelStyleCompaction`, which merges two memtables of 128 MiB for a flush. All five replicas reach that size at the same entry, and the disk is one queue. The settings in the second row were not measured apart.
- The larger young generation was meant to remove SOFAJRaft's pauses. They stayed at up to 33 ms, and the p99 was worse; the state size changed too. Aeron had 0 or 1 collections in a whole run with it.
- Recycled RocksDB logs with ZGC in the replicas ended in a JVM crash, whose report was not kept. Recycling also needs a recovery mode that skips damaged records, so it was dropped.
- Aeron's 13.7 ms is the first step after the preload. The next steps of that run had 7.1 ms at 290,000/s and 9.4 ms at 330,000/s, so its best p99 at 200,000/s is probably about 7 ms.

Without the stalls, one thread's execution limits both. Aeron sustained 330,000/s (the highest step of seed 1) and 340,000/s (seed 2, where 380,000/s failed). SOFAJRaft had a p99 of 61 ms at 290,000/s and saturated at 316,000/s.

## A fresh snapshot for the rejoin

A replica that catches up executes about 400,000 commands/s against 200,000 offered, so each second of the snapshot's age costs about a second, and each second of its copy two. A periodic snapshot has a random age, and can be replaced during the copy. So the leader now takes one on request, and the clock starts when it is complete. SOFAJRaft needs two in a row: it drops its log only up to the previous snapshot, and replays a log that it still has.

All runs have 2 GB of state and batches of 2 ms, and verified. The backlog does not change this route, so the short runs saved the two minutes of the outage.

| Peer | Disk, seed | Backlog | Copy | Load | Rejoin |
|---|---|---|---|---|---|
| SOFAJRaft | Empty, 1 | 2.7 million | 7.6 s | 1.5 s | 26.1 s |
| SOFAJRaft | Empty, 1 | 26 million | 10.0 s | 1.9 s | 37.6 s |
| SOFAJRaft | Empty, 2 | 26 million | 8.2 s | 1.6 s | 25.2 s |
| SOFAJRaft | Intact, 3 | 26 million | 8.6 s | 2.0 s | 27.9 s |
| Aeron, window of 16 MiB, blocks of 16 MiB, each synced | Empty, 1 | 3.3 million | 17.7 s | 1.6 s | 48.4 s |
| Aeron, window of 2 MiB, one sync at the end (chosen) | Empty, 1 | 2.8 million | 3.1 s | 1.6 s | 21.3 s |

- **A wrong guess.** Aeron's copy took 13 s, and a small flow-control window looked like the cause. Larger socket buffers, blocks and datagrams made it 17.7 s. A wall-clock profile of a small run showed the recorder in `fdatasync`. The copy now goes through an archive without syncs, and the files are synced once before the replica starts, as SOFAJRaft does.
- In both Aeron runs one follower finished its snapshot over 5 s after the others, and the restart waited for it. The restart now waits for the leader only, and copies from it. I expected that to save 5 s, but three runs with the full backlog then took 22.5, 23.0 and 139 s.

SOFAJRaft's longest gap after a killed leader was 458 ms, with an election timeout of 300 ms and 500 MB of state.

## Open

- Aeron's rejoin from an intact disk and its failover were not measured at full size. Replaying 24 million commands at these rates would take about two minutes, so discarding the disk is its faster route.
- SOFAJRaft's other log stores were not tried, and its young pauses of 20 to 45 ms are unexplained.
- SOFAJRaft's snapshot takes 4 to 5 s, with serialization and synced writes on one thread. Overlapping them could save up to 2 s of its rejoin.
