/**
 * Random faults within the fault model.
 *
 * <ul>
 *   <li>Lost, delayed, reordered and duplicated messages; partitions, also one-way; connection resets: None
 *   <li>Pauses; a stalled thread or disk; kills; draining; leadership transfers; wall-clock jumps: None
 *   <li>A crash in any file operation; power loss, which drops or tears unsynced writes; write and sync errors; read
 *       errors, also for seconds on a majority; a disk without free blocks or inodes, also during a rejoin: None, all
 *       replicas at once included
 *   <li>Flipped bits, an erased disk, a restored copy: A minority at a time, each counted until it has recovered. The
 *       first counts until the disk is erased.
 *   <li>A block-level rollback: As above, and only while the network is healthy and a majority is healthy and
 *       undamaged. No fault is added until the replica has recovered.
 *   <li>A wrong execution on one replica: As above, and only while all replicas are healthy. No fault is added until a
 *       digest has exposed it. Old metadata is not restored over its checkpoint.
 * </ul>
 *
 * <p>In half of the seeds, each skip attracts further faults until its gap closes: power loss and crashes in the next
 * file operations, dropped recovery data, a transfer of leadership to that replica, and the loss or rollback of
 * another disk.
 *
 * <p>Only peers can reveal the last two rows. Until a digest exposes a divergence, the replica answers from its wrong
 * state, and a transfer that reaches no other source copies it. With three replicas, if one has diverged and another
 * is beyond the log retention, nothing can decide between the two states, and the third replica stays out.
 */
package io.cinnabar.verification.simulation.fault;
