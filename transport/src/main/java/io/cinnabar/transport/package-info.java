/**
 * The Netty connections between replicas.
 *
 * <h2>Frames</h2>
 *
 * <ul>
 *   <li>12: Name: {@code PEER_HELLO}. Payload: Magic, version, cluster id, u8 sender, u8 receiver, u8 lane, i64
 *       process id, and for each replica the i64 generation and {@code HOST:PORT} of its latest machine, and its
 *       highest claim: i64 epoch, epoch's process id, start count, process id and predecessor's process id. Then u16
 *       cluster version and u16 last version of its release. Then its lineage and u8 state, except from release 0.3.
 *       Repeated ahead of the next message when the members, the versions or the terms of the lineage change.
 *   <li>13: Name: {@code PEER_MESSAGE}. Payload: Opaque, at most 8 MiB.
 * </ul>
 *
 * <h2>Connections</h2>
 *
 * <p>Each pair has six lanes, each a TCP connection. Lane 0 carries consensus and other control messages, lanes 1 to 4
 * carry recovery data, and lane 5 carries payloads of 1.5 KiB or more (96 bytes while a follower lags), so that no
 * control message waits behind those.
 *
 * <ul>
 *   <li>Whichever side has no connection for a lane dials, at once and then with a backoff of 5 to 250 ms. If both do,
 *       both connections stay. {@code cinnabar start --peer-proxy ID=HOST:PORT} changes where a peer is dialled.
 *   <li>A hello updates the address at which that peer is dialled, and that clients are told in {@code WELCOME} and
 *       {@code MEMBERS}.
 *   <li>A replica stores a higher cluster version before it handles the sender's next message. Disjoint version ranges
 *       get {@code unsupported version}.
 *   <li>A hello whose lineage conflicts with the receiver's gets a hello, and then {@code WRONG_CLUSTER}.
 *   <li>A hello with a new process id closes the connections to that peer's earlier process.
 *   <li>A process whose claim is not the highest gets a hello, and then {@code REPLACED}. One without a claim gets
 *       {@code REPLACED} while the claim's holder is connected.
 *   <li>Each side sends {@code PING} twice a second, and replaces a connection that delivers nothing for 3 s.
 *   <li>A second after lane 0 connects, each side opens one more connection, with lane 6 in its hello, and sends
 *       nothing on it. It closes as soon as the process dies, while the lanes close only after Linux has freed its
 *       memory. The peer then closes lane 0 itself.
 *   <li>Of more than 64 accepted connections without a hello, the oldest from the address that has the most is closed.
 *   <li>Delivery is not guaranteed: a message is dropped while the peer is disconnected or the lane holds 32 MiB.
 * </ul>
 */
package io.cinnabar.transport;
