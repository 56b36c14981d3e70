/**
 * Learns the peers' sites and distances, and returns the leadership to the preferred site.
 *
 * <h2>Rules</h2>
 *
 * <ul>
 *   <li>Elections: The better site campaigns first.
 *   <li>Return of the leader: A leader hands over to a replica of a better site that has been complete, voting and in
 *       reach of a majority for 3 s. The delay doubles, up to 192 s, after each return that lasts under a minute. A
 *       manual transfer to a worse site is reverted in the same way.
 *   <li>The log: One replica of a remote site receives each payload, and relays it within that site. Without a working
 *       link between them, each gets its own copy. Payloads under 96 bytes and the entries' headers go to each.
 *   <li>Rejoin: A replica fetches from its own site, and adds others only while it is too slow to finish in 5 s.
 *       Digests are still compared across sites.
 *   <li>Return of a site: One replica transfers the state from the other sites, and the rest then take it from that
 *       one. They vote meanwhile if their disks are intact, and wait for at most 30 s and only while commits go on. A
 *       short log is replayed by each.
 *   <li>Events: Each replica then fetches the feed's events from the nearest peer that has them, 1 MB in a round trip.
 *       It serves and can lead meanwhile, but is not yet complete.
 *   <li>Clients: A client with a {@code site} uses the replicas there, unless they refuse, stall or have no room.
 *   <li>Timeouts: A follower waits for a silent leader at least five round trips, and each phase of an election gets
 *       two more. The leader's window for a follower grows up to threefold. A restarted replica's grace period grows by
 *       six of the longest round trip, which counts as at least 100 ms while a peer has never answered it.
 * </ul>
 */
package io.cinnabar.replica.site;
