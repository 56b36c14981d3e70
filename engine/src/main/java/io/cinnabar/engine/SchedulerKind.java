package io.cinnabar.engine;

/** How requests are assigned to workers. Replies and state are the same under all of them. */
public enum SchedulerKind {
    /** One worker, in log order: the oracle and the baseline. It stops at a partition that is not installed. */
    SEQUENTIAL,
    /** Groups the requests by their partitions' workers, and runs each group once those that it conflicts with have. */
    EARLY,
    /** Dependency chains per partition; a worker follows a chain for as long as it waits for nothing else. */
    CHAIN
}
