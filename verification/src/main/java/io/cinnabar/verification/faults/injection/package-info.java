/**
 * Faults on the processes, data directories and links of a local cluster.
 *
 * <p>A round has each fault once, and nine interrupted rejoins, in random order. The cluster must recover from one
 * before the next begins. Victims include the leader more than half the time. Replicas have different worker counts, a
 * checkpoint every 2 MB of log and 8 MB of log retention, and talk through TCP proxies.
 *
 * <ul>
 *   <li>A minority is killed, paused, cut off, cut off in one direction, or throttled: New commands are acknowledged.
 *   <li>A majority, or every replica, is killed: None is acknowledged, until a majority has restarted.
 *   <li>Random links are blocked:
 *   <li>A minority is erased, or restored from a copy by replacing the directory or overwriting its files. Half the
 *       time it returns among only the replicas that missed the latest commits.:
 *   <li>A recovering replica, the leader or another source is killed, three times in a row:
 *   <li>An interrupted rejoin: New commands are acknowledged.
 *   <li>With {@code --disk-size}, which needs root: another file fills the disks of a minority, of all, or of a
 *       rejoining replica or its sources: No replica exits. Beside a full minority, new commands are acknowledged.
 *   <li>A minority is killed during a checkpoint: New commands are acknowledged.
 *   <li>A minority or all are killed, or paused and then killed, beside standbys that are starting, waiting or
 *       training: New commands are acknowledged.
 * </ul>
 *
 * <p>In an interrupted rejoin, a killed minority misses 48 MiB of details and rejoins by transfer, one replica over a
 * slow link. While that one has a log gap, and mostly once it also serves, it or a minority of the others is killed,
 * paused, cut off or restored from a copy, or all are killed. Two in three of the rejoins after other kills are
 * interrupted too. The counters {@code rejoins_hit_with_gap} and {@code rejoins_hit_serving_incomplete}, out of
 * {@code rejoins}, come from the replica's status just before the fault.
 */
package io.cinnabar.verification.faults.injection;
