/**
 * The change feed: files of events beside the state, which any replica serves. Knows nothing of trains.
 *
 * <h2>Durability</h2>
 *
 * <p>Events are deterministic, so each replica writes its own to {@code events_*} files, and syncs them before it
 * stores or transfers the state after them. A replica that skipped entries or finds a file damaged fetches the events
 * from its peers, newest first, and asks them for its clients meanwhile. It counts as complete, also for {@code status
 * --wait}, only once it has all that its connected peers have. A transferred state is stored only once a majority of
 * peers or the replica itself has synced its events, so the feed survives the loss of a minority of the disks. A
 * diverged replica discards its events, but may have served wrong ones, as it may have given wrong replies.
 *
 * <p>An event stores indexes and the hash of a definition, and its reader adds the names. A definition that leaves the
 * state is written to the feed, after the events that refer to it.
 */
package io.cinnabar.feed;
