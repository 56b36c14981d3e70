package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;

/**
 * Whether a replica accepts and completes sales, and if not, why. The constants are in order from the most service to
 * the least.
 */
public enum SalesState {
    RUNNING("commands are accepted and applied"),
    MEMORY_FULL(
            "the state is at its memory limit; reads work, and cancellations are refused once it has grown by another 3%"),
    DISK_FULL("the disk is almost full; reads work, and cancellations while the log has space"),
    CERTIFICATE_EXPIRED("a certificate has expired, so clients that check it cannot connect"),
    OVERLOADED("execution lags behind the log"),
    CLOCK_UNSYNCHRONIZED("the wall clocks disagree with each other or with log time; see the replicas' warnings"),
    STALLED("there is a leader, but no log entry is being committed and applied"),
    NO_LEADER("there is no leader"),
    RECOVERING("recovery has not finished"),
    DRAINING("a shutdown is in progress"),
    /** Only of a cluster: the observer reaches no majority, and no replica that sells. */
    UNREACHABLE("no majority of the replicas answers");

    /** The constants by the index that is sent. A client fails on an unknown index, so none may be added. */
    private static final List<SalesState> WIRE_VALUES = List.of(
            RUNNING,
            MEMORY_FULL,
            DISK_FULL,
            CERTIFICATE_EXPIRED,
            OVERLOADED,
            STALLED,
            NO_LEADER,
            RECOVERING,
            DRAINING,
            UNREACHABLE);

    private final String description;

    SalesState(String description) {
        this.description = description;
    }

    static SalesState decode(ByteReader reader) {
        return reader.readEnum(WIRE_VALUES.toArray(new SalesState[0]));
    }

    /** Writes {@link #CLOCK_UNSYNCHRONIZED} as {@link #STALLED}, of which it is a case. */
    void encode(ByteWriter writer) {
        writer.writeByte(WIRE_VALUES.indexOf(this == CLOCK_UNSYNCHRONIZED ? STALLED : this));
    }

    public String getDescription() {
        return description;
    }

    /** Returns whether the log advances and the replica answers at least reads. */
    public boolean isOperational() {
        return this == RUNNING || this == MEMORY_FULL || this == DISK_FULL;
    }
}
