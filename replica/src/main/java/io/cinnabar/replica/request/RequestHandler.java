package io.cinnabar.replica.request;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.replica.maintenance.MemoryPressure;
import java.util.function.Consumer;

/** A replica as its front ends see it. Thread-safe and non-blocking. */
public interface RequestHandler {
    void submit(RequestBatch batch);

    /** Starts the action and passes the replica's status to {@code callback}, on any thread. */
    void administer(AdminRequest request, Consumer<ReplicaStatus> callback);

    /** Returns whether requests are accepted now. */
    boolean isServing();

    /** Returns whether requests are accepted, and {@link #getLogTime} is recent enough for a client's deadlines. */
    default boolean canAnnounceLogTime() {
        return isServing();
    }

    /** Returns the pressure on the valid command at {@code offset}. Batches are refused whole, so a front end checks each. */
    default MemoryPressure getMemoryPressure(byte[] array, int offset) {
        return MemoryPressure.NONE;
    }

    /** Returns the pressure on the commands of one retailer, whose name has the form of {@code CallerNames}. */
    default MemoryPressure getRetailerPressure(String callerName) {
        return MemoryPressure.NONE;
    }

    /** Returns whether a batch is refused if any of its commands can add to the state. */
    default boolean isDiskFull() {
        return false;
    }

    /** Returns an empty name for a replica without a site. */
    default String getSiteName() {
        return "";
    }

    /** Returns the format version of the cluster, which is below this release's until an upgrade is finalized. */
    default int getClusterVersion() {
        return SoftwareVersion.FORMAT_VERSIONS.max();
    }

    /** Returns the same object until the readers change. */
    default ReaderList getReaders() {
        return ReaderList.EMPTY;
    }

    boolean isLeader();

    /** See {@link io.cinnabar.protocol.wire.ReplicaLoad#isLogRateHigh}. */
    boolean isLogRateHigh();

    /** Returns the latest log time that this replica knows. It is current only while {@link #canAnnounceLogTime}. */
    long getLogTime();
}
