package io.cinnabar.recovery;

/** How far a replica's state has come. Whether the replica votes is a matter of its log, which consensus reports. */
public enum Readiness {
    /** The state is absent, unverified or behind, so clients are sent elsewhere. */
    RECOVERING,

    /** The state is verified and current, but the disk does not hold all of it yet. */
    SERVING,

    /** No rejoin is running: the checkpoint and the log are a full copy. */
    COMPLETE
}
