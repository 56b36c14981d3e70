/**
 * Log, checkpoint and metadata files.
 *
 * <h2>What a start finds</h2>
 *
 * <ul>
 *   <li>{@code identity}, {@code metadata} or {@code members} is damaged or missing: The replica is stale. Without its
 *       metadata it does not reuse its checkpoint either. A single replica, or a directory with {@code metadata} of
 *       version 1, needs no {@code members}.
 *   <li>The log lacks entries that it held when the metadata was written, or a rollback is proven: The replica is
 *       stale.
 *   <li>The last, unsynced log write is torn, a spare file is damaged, or the log has a gap or does not continue the
 *       checkpoint: The start erases, replaces, keeps or resets it. This is not damage.
 *   <li>Synced log data is damaged or missing: The replica is stale. The log continues from its intact prefix, or from
 *       the checkpoint if a needed file is unusable. The report names the file and offset.
 *   <li>Log damage on a forced disk: The start reads the whole log. Damage after the checkpoint fails it, and names
 *       {@code salvage}.
 *   <li>The checkpoint is damaged or missing: The replica is stale. It keeps its log, and transfers a state that the
 *       log continues.
 *   <li>The checkpoint is damaged on a forced disk: If the verified log reaches from index 1 through the checkpoint,
 *       the start deletes the checkpoint and replays the log. Otherwise the replica keeps both, and waits for a
 *       transfer.
 * </ul>
 *
 * <p>A stale replica counts in no quorum until it has caught up. Nothing is repaired before the stale flag is durable,
 * and no log before a leader is known or the vote is forced, so a missing file can still be put back.
 *
 * <p>A start verifies each log file's header, the last write and the uncommitted entries. Other entries are verified
 * whenever they are read, and by the scrub. A file with damage is deleted once a checkpoint is above it.
 *
 * <p>A failed write or sync stops the process with an error that names the file, and is never retried. A write that
 * finds the disk full waits instead, and a failed read does not stop it either.
 */
package io.cinnabar.storage;
