/**
 * The fault harness on real processes. It knows the cluster only through the manual and the client API.
 *
 * <h2>Checks</h2>
 *
 * <ul>
 *   <li>Linearizability: Each coach of a pair of departures has three seats, five booking ids and a history of its
 *       own. Overlapping holds, purchases, exchanges, cancellations and reads, most of them on both departures, must
 *       have an order that a sequential model and real time allow. Reads go to every replica.
 *   <li>No lost or repeated command: In those histories a command with an unknown outcome is retried under its request
 *       id until it has a result, and one that was "not applied" must have no effect. One booking is never removed, so
 *       its version counts commands.
 *   <li>Retries: One command in 20 is sent again 5 s later, and must return its first result.
 *   <li>Late retries, references, erasure, the list: Sixteen sequential clients take bookings through exchanges to
 *       other trains, replaced definitions, an erasure by the first reference, and a retirement and reload. After the
 *       deadlines they repeat their purchases and keyed commands. Every reply, manifest and row of the list has one
 *       correct value.
 *   <li>Sales: Two buyers compete for each seat of other departures. At the end, on every replica: an acknowledged
 *       sale exists with its details on both departures, a rejected or "not applied" one on neither, and no seat has
 *       two owners.
 *   <li>Digests, leaders: Digests, requested every 2 s, are equal at equal indexes. No replica repairs itself. A term
 *       has one leader.
 *   <li>Change feed: A consumer starts from an export and folds the feed through all faults. It must end with the rows
 *       of a new export, and a second read must give the same events.
 *   <li>Archive: On a local cluster an archiver runs throughout. A restore from it to the last digest must have that
 *       digest.
 *   <li>Progress: Every wait ends within 60 s, and no replica exits by itself.
 * </ul>
 *
 * <p>A client cannot know the log time of a command, so here only the digests check the expiry of holds.
 */
package io.cinnabar.verification.faults;
