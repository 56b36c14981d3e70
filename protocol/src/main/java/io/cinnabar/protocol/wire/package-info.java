/**
 * The frames that clients and replicas exchange, independent of any network library.
 *
 * <h2>Frames</h2>
 *
 * <p>Integers are little-endian; a string is a u16 length and UTF-8; a list is an i32 count and its elements; a UUID is
 * two i64, the high half first.
 *
 * <p>A frame is {@code i32 payload length, u8 type, i32 frame id, payload}. Every request frame gets one response with
 * its id, in any order. Each handshake payload starts with the bytes {@code CINN} and a u16 version, which is 7 between
 * replicas.
 *
 * <ul>
 *   <li>0, {@code ERROR}: u8 code, string. The connection then closes. Codes: 0 malformed, 1 unsupported version, 2
 *       wrong cluster, 3 unauthenticated, 4 too many connections, 5 replaced machine (between replicas).
 *   <li>1, {@code HELLO}: Magic, version, cluster id (zero for any), string token.
 *   <li>2, {@code WELCOME}: Magic, version, cluster id, u8 replica id, u8 role (0 for {@code read} and {@code details},
 *       1 for {@code sell}, 2 for {@code admin}), u8 serving, i64 log time, list of {@code HOST:PORT}, i32 member id,
 *       the replica's site or an empty string, i32 last reader number.
 *   <li>3, 4, {@code COMMANDS}, {@code READS}: One or more envelopes; see {@code io.cinnabar.protocol.Envelope}.
 *   <li>5, {@code RESULTS}: i64 log time; then for each request an i32 length, a {@code ResultCode} byte and the
 *       result. A read of length 0 was skipped to bound the response: send it again.
 *   <li>6, {@code REFUSED}: u8 {@code Refusal}, for the whole frame. Only {@code OUTCOME_UNKNOWN} may have been
 *       applied.
 *   <li>7, {@code INVALID}: List of i32 index, u8 {@code Refusal}, string. Nothing was submitted: send the other
 *       requests again.
 *   <li>8, 9, {@code ADMIN}, {@code STATUS}: An {@code AdminRequest}; a {@code ReplicaStatus}.
 *   <li>10, 11, {@code PING}, {@code PONG}: Empty; u8 serving, i64 log time. The pong comes as soon as the replica
 *       serves, or after 500 ms. Here and in {@code WELCOME}, a replica does not serve while its log time has fallen
 *       over 1 s behind its monotonic clock, unless a read index has confirmed that time. It has frame id 0, and one
 *       may answer several pings.
 *   <li>14, {@code MEMBERS}: The list of {@code HOST:PORT} again. A replica sends it unasked, with frame id 0, when an
 *       address changes.
 *   <li>15, {@code LOAD}: u8 is leader, u16 connections that send a request in an average 10 ms, u8 is a leader whose
 *       log rate is high (absent in release 0.1). A replica sends it unasked, with frame id 0, when one changes, and
 *       only if bit 0 of the {@code HELLO}'s frame id was set.
 *   <li>16, {@code TOKEN_CHECK}: Before {@code HELLO}: a token's SHA-256 as a hexadecimal string. The response has u8
 *       replica id and u8 is accepted. If a u8 of 1 follows the hash, it also has u8 replica count and i64 generation;
 *       after a second, i32 member id, a sized {@code READERS} and a sized {@code MEMBERS}.
 *   <li>18, {@code READERS}: i32 last reader number, and a list of i32 member id, {@code HOST:PORT} and site. It
 *       follows {@code WELCOME} and each change, if bit 1 of the {@code HELLO}'s frame id was set and that number is
 *       not 0. A reader's u8 replica id is 255, and it refuses commands with {@code RECOVERING}.
 * </ul>
 *
 * <p>A retry must repeat the request id and the deadline. With a later deadline it could arrive after the first result
 * has expired, and be applied again.
 *
 * <p>The bits of a command's deadline field:
 *
 * <ul>
 *   <li>0 to 47: The last log time at which the command may execute.
 *   <li>48 to 61: Seconds for which its result is kept after that, at most 1,800. A repeat with a new deadline is safe
 *       if that deadline is within this time.
 *   <li>62: The command only looks up its result. A replica sets it at the memory limit.
 * </ul>
 */
package io.cinnabar.protocol.wire;
