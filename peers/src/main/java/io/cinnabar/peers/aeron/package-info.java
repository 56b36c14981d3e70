/**
 * The inventory on Aeron Cluster.
 *
 * <h2>Settings</h2>
 *
 * <ul>
 *   <li>Batches: Up to 1,024 commands; one each 0.25 ms and 64 in flight.
 *   <li>Durability: File sync level 1 for the archive, catalog and consensus module.
 *   <li>Replication: UDP with an MTU of 8 KiB, 4 MiB socket buffers and 64 MiB log terms.
 *   <li>Threads: Dedicated driver and archive threads; idle agents park for at most 0.2 ms.
 *   <li>JVM: No bounds checks in Agrona.
 *   <li>Snapshots: They stop the cluster, so only on request.
 *   <li>Rejoin, empty disk: Copies the leader's snapshot with {@code ClusterBackup} in datagrams of 32 KiB, and syncs
 *       it once.
 *   <li>Rejoin, intact disk: Replays the backlog from a snapshot that is taken just before the kill.
 *   <li>Leader timeout: 2 s.
 * </ul>
 */
package io.cinnabar.peers.aeron;
