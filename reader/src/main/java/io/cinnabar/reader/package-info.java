/**
 * Readers: replicas outside Raft and the peer mesh. {@link io.cinnabar.reader.ReadReplica} is one, and {@link
 * io.cinnabar.reader.ReaderService} is a voter's part. See journal/read-replicas.md.
 *
 * <ul>
 *   <li>A publisher sends only committed entries, from memory. It retains no log on disk for a subscriber.
 *   <li>At each hop, a read joins only a request for an index that is sent after the read arrived.
 *   <li>A reader subscribes only to voters and to readers with lower ids.
 *   <li>Each message names the forced votes that its sender's log follows. A reader handles only those that name its own.
 *   <li>Voters are the majority of a rejoin's sources, and only their digests can start a repair.
 * </ul>
 */
package io.cinnabar.reader;
