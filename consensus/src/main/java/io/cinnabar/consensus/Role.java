package io.cinnabar.consensus;

/** A replica's role in its current term. */
public enum Role {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
}
