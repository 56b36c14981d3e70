package io.cinnabar.engine;

/** How requests are assigned to workers. Replies and state are the same under all of them. */
public enum SchedulerKind {
    /** One worker, in log order: the oracle and the baseline. It stops at a segment that is not installed. */
    SEQUENTIAL,
    /** Each segment is mapped to one worker at a time, and the mapping follows the load. */
    EARLY,
    /** Dependency chains per part feed work-stealing workers, so disjoint parts of one segment run in parallel. */
    LATE,
    /** Dependency chains per segment; a worker follows a chain for as long as it waits for nothing else. */
    CHAIN
}
