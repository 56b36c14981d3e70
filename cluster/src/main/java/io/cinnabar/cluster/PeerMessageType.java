package io.cinnabar.cluster;

/** The first byte of a control message. Ordinals are sent, so constants may only be appended. */
public enum PeerMessageType {
    RAFT,
    RECOVERY,
    /** An entry for the leader to append. */
    PROPOSAL,
    /** The sender's latest state digests. */
    DIGESTS,
    /** Pings and reports, which the replica passes to its monitor. */
    MONITORING,
    /** A {@code SharedProposal}. */
    SHARED_PROPOSAL,
    /** Asks the leader for the payload of the entry at an index. */
    PAYLOAD_REQUEST,
    /** Answers {@link #PAYLOAD_REQUEST}. */
    PAYLOAD,
    /** The sender's {@code MemoryPressure}. */
    MEMORY_PRESSURE,
    /** A {@code PathReport}. */
    PATH_REPORT,
    /** The sender's commit index, for {@code PeerCommitMonitor}. */
    COMMIT_INDEX,
    /** The sender's usable disk space, for {@code DiskAdmission}. */
    DISK_SPACE,
    /** A {@code SiteReport}. */
    SITE_REPORT,
    /** Asks for events of the change feed. */
    EVENT_REQUEST,
    /** Answers {@link #EVENT_REQUEST}. */
    EVENT_RESPONSE,
    /** The sender's table of readers. */
    READERS,
    /** Asks for a confirmation that the events up to an index are durable. */
    EVENT_SYNC_REQUEST,
    /** Answers {@link #EVENT_SYNC_REQUEST}. */
    EVENT_SYNC_RESPONSE
}
