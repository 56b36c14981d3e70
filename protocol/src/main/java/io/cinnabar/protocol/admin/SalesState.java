package io.cinnabar.protocol.admin;

/**
 * Whether a replica accepts and completes sales, and if not, why. The constants are in order from the most service to
 * the least, and their ordinals are sent.
 */
public enum SalesState {
    RUNNING("commands are accepted and applied"),
    MEMORY_FULL(
            "the state is at its memory limit; reads work, and cancellations are refused once it has grown by another 3%"),
    DISK_FULL("the disk is almost full; reads work, and cancellations while the log has space"),
    CERTIFICATE_EXPIRED("a certificate has expired, so clients that check it cannot connect"),
    OVERLOADED("execution lags behind the log"),
    STALLED("there is a leader, but no log entry is being committed and applied"),
    NO_LEADER("there is no leader"),
    RECOVERING("recovery has not finished"),
    DRAINING("a shutdown is in progress"),
    /** Only of a cluster: the observer reaches no majority, and no replica that sells. */
    UNREACHABLE("no majority of the replicas answers");

    private final String description;

    SalesState(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }

    /** Returns whether the log advances and the replica answers at least reads. */
    public boolean isOperational() {
        return this == RUNNING || this == MEMORY_FULL || this == DISK_FULL;
    }
}
