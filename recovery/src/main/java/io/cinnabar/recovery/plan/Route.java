package io.cinnabar.recovery.plan;

/** How a replica closes the gap to its peers. */
public enum Route {
    /** No peer has more than the local disk. */
    NONE,
    REPLAY,
    TRANSFER
}
