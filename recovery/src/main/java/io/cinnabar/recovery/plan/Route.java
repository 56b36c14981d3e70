package io.cinnabar.recovery.plan;

/** How a replica's state catches up with its peers'. */
public enum Route {
    /** No peer can supply anything that the local disk lacks. */
    NONE,
    REPLAY,
    TRANSFER
}
