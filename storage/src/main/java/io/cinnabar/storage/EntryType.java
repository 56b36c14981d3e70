package io.cinnabar.storage;

/** What a log entry means. Ordinals are stored, so constants may only be appended. */
public enum EntryType {
    /** Only advances log time. An idle leader appends it. */
    TIME,
    /** Records the replica ids, as the first entry of each term. Consensus defines the payload. */
    MEMBERSHIP,
    /** Records the new incarnation of a stale replica. Consensus defines the payload. */
    INCARNATION,
    /** A batch of commands. */
    COMMANDS,
    /** Reclaims expired data in one partition. The engine defines the payload. */
    SWEEP,
    /** Every replica stores its state at this entry, and compares its digest. */
    CHECKPOINT,
    /** Every replica computes and compares the digest of its state at this entry. */
    DIGEST,
    /** Every replica holds its state at this entry under a lease. Recovery defines the payload. */
    SNAPSHOT
}
