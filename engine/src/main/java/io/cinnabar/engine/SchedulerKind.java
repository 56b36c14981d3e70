package io.cinnabar.engine;

/** How requests are assigned to workers. Replies and state are the same under all of them. */
public enum SchedulerKind {
    /** One worker, in log order: the oracle and the baseline. It stops at a partition that is not installed. */
    SEQUENTIAL,
    /** Dependency chains per partition; a worker follows a chain for as long as it waits for nothing else. */
    CHAIN
}
