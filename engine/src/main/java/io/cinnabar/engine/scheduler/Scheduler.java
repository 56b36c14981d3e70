package io.cinnabar.engine.scheduler;

/** Runs each operation once, after the earlier operations that conflict with it and after its other dependencies. */
sealed interface Scheduler permits SequentialScheduler, EarlyScheduler, LateScheduler, ChainScheduler {
    /** Takes over a non-empty batch. Called on core, in dispatch order. */
    void schedule(Batch batch);

    /** Resolves one of the dependencies that {@code operation} had before {@link #schedule}. Called on any thread. */
    void resume(Batch batch, int operation);
}
