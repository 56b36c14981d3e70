/**
 * Plans and runs a rejoin, and serves state to other replicas.
 *
 * <p>It has no threads or clocks, so it runs in simulations. It reads its replica through {@code LogView} and
 * {@code StateView}, and changes it only by returning {@code RecoveryEffect}s.
 *
 * <h2>Events of a rejoin's timeline</h2>
 *
 * <ul>
 *   <li>{@code recovery_started}, {@code peer_connected}: The rejoin has begun; the first peer is connected.
 *   <li>{@code log_skipped}: The log has skipped, and has a gap.
 *   <li>{@code voting}: Stage 1.
 *   <li>{@code plan}: The route is chosen.
 *   <li>{@code snapshot_leased}, {@code first_byte}: A peer holds its state for the transfer; the first response has
 *       arrived.
 *   <li>{@code engine_started}: Entries can execute.
 *   <li>{@code images_loaded}, {@code images_verified}: Every partition can execute commands; in a transfer, most
 *       peers have confirmed their hashes.
 *   <li>{@code read_demanded_details}: A read first needed details that had not arrived.
 *   <li>{@code execution_done}: The backlog is applied: stage 2, if the replica votes.
 *   <li>{@code details_received}, {@code details_omitted}, {@code checkpoint_committed}: The snapshot has arrived; a
 *       later state is stored instead; it is durable.
 *   <li>{@code events_awaited}: No majority has confirmed the snapshot's events, so it is stored only once they are here.
 *   <li>{@code log_pulled}: The replica needs nothing more from its peers.
 *   <li>{@code sync_done}: The log is durable through the backlog.
 *   <li>{@code complete}: Stage 3, if the replica votes. The rejoin has ended.
 * </ul>
 *
 * <h2>A log with a gap, or one that waits</h2>
 *
 * <p>Until its gap closes, the replica discards log only by skipping again. Once its disk is full and 128 MiB of log
 * follow the gap, it hands over any leadership and stops voting until it can skip, unless the majority needs it.
 *
 * <p>A replica with an empty or old disk skips too, so that it receives new entries only once, but does not count
 * until its gap has closed. Without a leader or a skip point, and during a repair, the log waits for the state
 * instead. If nothing commits for one to two seconds during a transfer, the majority may need that log. Except in a
 * repair, it then continues, provided that it lacks at most 2 MiB of the leader's tail, or that the
 * peers have a missed log that is no larger than the missing state.
 *
 * <h2>Faults during a rejoin</h2>
 *
 * <ul>
 *   <li>A source crashes or falls silent: Its requests move to the others; those that only queue behind its responses
 *       do not. A response that is up to ten minutes late still counts.
 *   <li>A transfer loses all its sources, or receives nothing for 20 s (on a slow link, for four response times): It
 *       starts again at a newer index, from its saved progress. After two failures the replica replays if it can.
 *   <li>The replica has missed at most 112 MiB, and a transfer has not verified its images in the time of a slow
 *       replay: It replays.
 *   <li>The replica falls behind the leader again: It pulls up to 112 MiB. Beyond that it skips again, and replays the
 *       entries up to the new skip point after the transfer.
 *   <li>The replica is behind when a checkpoint is due: It leaves that checkpoint out, until it has executed
 *       {@code --log-retention-bytes} of log since its last.
 *   <li>The local state is otherwise damaged, or has diverged: A repair replaces it by a transfer that reuses nothing
 *       of it. The need for it survives a restart, and meanwhile the replica offers its peers neither log nor state.
 *       Without a leader, it waits for a peer whose state loses none of the local log's entries.
 * </ul>
 *
 * <h2>Start and routes</h2>
 *
 * <p>A rejoin starts with the process, when the leader's in-memory tail of the log no longer reaches the replica, when
 * there is no leader and a peer has committed more, and when the replica finds its state damaged. It first asks the
 * peers what they have. If none answers, it starts from its own checkpoint and log. It reads that checkpoint from the
 * start of the process, while it connects.
 *
 * <p>A replay closes a gap by a checkpoint of its own, once it has executed the gap. A transfer closes it by storing
 * the snapshot, or a later state. The missing state is what a transfer would move: the lines that changed since the
 * local checkpoint, and the live details stored since. The entries from before a skip stay readable until the process
 * ends, so a replay pulls only the missed ones.
 */
package io.cinnabar.recovery;
