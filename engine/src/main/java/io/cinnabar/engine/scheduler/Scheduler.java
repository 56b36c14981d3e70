package io.cinnabar.engine.scheduler;

/** Has workers execute each operation after the earlier ones that it conflicts with. Confined to core. */
interface Scheduler {
    /** Adds a batch with at least one operation, with which {@code inFlightCount} operations are incomplete. */
    void schedule(Batch batch, long inFlightCount);

    /** Reports that a scheduled batch has completed. */
    default void retire(Batch batch) {}
}
