package io.cinnabar.verification.simulation.cluster;

/** The executors of a replica. */
public enum ExecutorKind {
    CORE,
    LOG,
    METADATA,
    /** The first worker; the others cannot be stalled by themselves. */
    FIRST_WORKER,
    OTHER_WORKERS,
    BACKGROUND
}
