/**
 * Carries the payloads of entries from their origins to the other replicas.
 *
 * <p>The path from one machine to another may carry less than the log, so no path has to carry all of it. A payload's
 * origin, the replica that received its commands, keeps a window for each path. The window shrinks when the one-way
 * delay shows a queue ({@code PathWindow}).
 *
 * <ul>
 *   <li>The window is open: Sends the payload directly.
 *   <li>It is closed: Asks the direct recipient with the least backlog toward that peer to relay the payload, if that
 *       recipient's path has under half the queue. So a peer that is slow on every path is served directly.
 *   <li>All windows are closed: Sends one copy, which its recipient relays to the others. With five replicas, a path
 *       then needs a quarter of the log's byte rate.
 *   <li>A relay disconnects or stops answering: Sends directly what that relay had not acknowledged.
 * </ul>
 *
 * <p>Each replica receives one copy either way, so its own network interface must still carry the whole log. A
 * follower that lacks a payload asks the leader for it. Payloads under 12 KiB go only to the leader, which distributes
 * them in the same way; those under 1.5 KiB travel in its appends. For a minute after a follower has lagged by 100 ms,
 * that bound is 96 bytes.
 *
 * <p>Two messages implement the relaying of payloads:
 *
 * <ul>
 *   <li>{@code SHARED_PROPOSAL}: Lane: 5. Fields: The payload bytes sent on this path so far, the sender's time, a
 *       mask of the replicas to relay to, and the proposal: origin, term, incarnation, number, entry type, payload.
 *   <li>{@code PATH_REPORT}: Lane: 0. Fields: Once a tick while proposals arrive: the first two fields of the latest,
 *       the least one-way delay, and the reporter's bytes in flight and queueing delay to each replica.
 * </ul>
 *
 * <p>Proposals may arrive in any order and twice. The leader appends each number of an incarnation at most once.
 *
 * <p>Once a second, each replica sends its commit index to the others in {@code COMMIT_INDEX}, on lane 0. It counts
 * only toward {@code lag_entries}, which therefore includes entries that are still queued on the path from the leader.
 */
package io.cinnabar.replica.payload;
