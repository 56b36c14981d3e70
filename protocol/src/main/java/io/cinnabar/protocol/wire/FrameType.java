package io.cinnabar.protocol.wire;

/** What a frame's payload holds. Ordinals are sent, so constants may only be appended. */
public enum FrameType {
    /** A {@link ConnectionError}, after which the sender closes the connection. */
    ERROR,
    /** A {@link ClientHello}: the first frame of a client. */
    HELLO,
    /** A {@link Welcome}: the response to {@link #HELLO}. */
    WELCOME,
    /** Command envelopes. */
    COMMANDS,
    /** Read envelopes. */
    READS,
    /**
     * The replica's log time as an i64, then for each request an i32 length and its result. A read with an empty result
     * was skipped to bound the response, and must be sent again.
     */
    RESULTS,
    /** One {@code Refusal} byte that applies to the whole request frame. */
    REFUSED,
    /** A list of {@link InvalidRequest}. Nothing in the request frame was submitted. */
    INVALID,
    /** An {@code AdminRequest}. */
    ADMIN,
    /** A {@code ReplicaStatus}: the response to {@link #ADMIN}. */
    STATUS,
    /**
     * Empty. A replica answers a client with {@link #PONG} as soon as it serves, and within a second in any case.
     * Between replicas it is a one-way heartbeat, and may carry the SHA-256 hashes of revoked tokens, which release 0.3.0 ignores.
     */
    PING,
    /** A {@link ServingState}. */
    PONG,
    /** A {@link PeerHello}: the first frame in each direction between replicas. */
    PEER_HELLO,
    /** An opaque message between replicas. */
    PEER_MESSAGE,
    /** The list of {@link Welcome#members}, which a replica sends to its clients whenever an address changes. */
    MEMBERS,
    /** A {@link ReplicaLoad}, sent unasked to the clients that set {@link ClientHello#ACCEPTS_LOAD}. */
    LOAD,
    /**
     * Instead of {@link #HELLO}: the SHA-256 of a token, as a string of hexadecimal digits. The response has this type,
     * the replica's id as a u8, and whether it accepts that token as a u8. If a u8 of 1 follows the hash, the response
     * continues with the replica count as a u8 and the machine's generation as an i64. After a second u8 of 1 it continues
     * with the member id as an i32, and a sized {@code ReaderList}.
     */
    TOKEN_CHECK,
    /** A {@code ReaderHello}: the first frame in each direction of a connection that a reader has dialled. */
    READER_HELLO,
    /** A {@code ReaderList}, sent whenever it changes to the clients that set {@code ClientHello.ACCEPTS_READERS}. */
    READERS
}
