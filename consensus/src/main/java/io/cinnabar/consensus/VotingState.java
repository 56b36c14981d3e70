package io.cinnabar.consensus;

/** How far a replica's disk is trusted. Ordinals are sent, so constants may only be appended. */
public enum VotingState {
    /** Is asking its peers whether its disk was rolled back. Counts in no quorum. */
    PROBING,
    /** Has an empty, damaged, copied or rolled-back disk. Counts in no quorum. */
    STALE,
    /** Counts in quorums, but its vote decides an election only if no reachable peer refuses the candidate. */
    UNCONFIRMED,
    /** Has caught up with a leader since it started, and has no gap. */
    CONFIRMED,
    /** Like {@link #UNCONFIRMED}, for a copied disk: its vote decides an election only if every replica answers. */
    UNCONFIRMED_COPY;

    public boolean isVoting() {
        return this != PROBING && this != STALE;
    }
}
