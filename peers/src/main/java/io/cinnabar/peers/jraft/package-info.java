/**
 * The inventory on SOFAJRaft.
 *
 * <h2>Settings</h2>
 *
 * <ul>
 *   <li>Batches: Up to 1,024 commands; one each 1 ms and 16 in flight for each client.
 *   <li>Durability: RocksDB log with {@code sync} and {@code syncMeta}; uncompressed memtables of 32 MiB, flushed with
 *       a sync for each 1 MiB.
 *   <li>Replication: Pipelined, 128 calls of 1 MiB; Bolt's write limit is 256 MiB.
 *   <li>Threads: Defaults; batches are proposed on the I/O thread.
 *   <li>JVM: Heap of 2 to 8 GiB, in regions of 32 MiB.
 *   <li>Snapshots: Copy-on-write, written in the background; hourly, so none falls in a measurement.
 *   <li>Rejoin, empty disk: Installs the leader's snapshot in calls of 4 MiB.
 *   <li>Rejoin, intact disk: Installs the leader's snapshot too, with no local snapshot to load first.
 *   <li>Leader timeout: 1 s.
 * </ul>
 */
package io.cinnabar.peers.jraft;
