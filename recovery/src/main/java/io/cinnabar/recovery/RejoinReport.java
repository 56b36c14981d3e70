package io.cinnabar.recovery;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.RecoveryStatus.Event;
import io.cinnabar.recovery.plan.Route;
import io.cinnabar.recovery.transfer.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records what one rejoin did, for the status and the log. No decision reads it. Confined to the core thread. */
public final class RejoinReport {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinReport.class);

    private final RecoveryContext context;
    private final List<Event> timeline = new ArrayList<>();

    /** By replica id minus 1. */
    private long[] receivedBytes;

    private Route route = Route.NONE;
    private long changedBytes;
    private final RemainderEstimator estimator = new RemainderEstimator();

    RejoinReport(RecoveryContext context) {
        this.context = context;
        receivedBytes = new long[context.topology().getMembership().getMembers().getHighestId()];
    }

    /** Keeps the time of the event's first occurrence. */
    public void recordEvent(String name) {
        if (!hasEvent(name)) {
            timeline.add(new Event(name, (context.getNanos() - context.processStartNanos()) / 1_000_000));
        }
    }

    private boolean hasEvent(String name) {
        for (Event event : timeline) {
            if (event.name().equals(name)) {
                return true;
            }
        }
        return false;
    }

    public void recordResponse(int peerId, int byteCount) {
        if (peerId > receivedBytes.length) {
            receivedBytes = Arrays.copyOf(receivedBytes, peerId);
        }
        receivedBytes[peerId - 1] += byteCount;
        recordEvent("first_byte");
    }

    public void recordChangedBytes(long byteCount) {
        changedBytes += byteCount;
    }

    void recordRoute(Route newRoute) {
        // A replay that follows a stored transfer only finishes it. One that follows a failed transfer replaces it.
        route = hasEvent("checkpoint_committed") ? Route.TRANSFER : newRoute;
        recordEvent("plan");
    }

    /** Records the events that a replica's views show. */
    void recordProgress(LogView log, StateView state, boolean needsPeers) {
        if (log.isVoting()) {
            recordEvent("voting");
        }
        if (state.origin() != StateView.Origin.NONE) {
            recordEvent("engine_started");
            if (state.pendingPartitionCount() == 0) {
                recordEvent("images_loaded");
            }
        }
        if (!needsPeers && route != Route.NONE) {
            recordEvent("log_pulled");
        }
    }

    boolean hasRoute() {
        return route != Route.NONE;
    }

    long getReceivedBytes() {
        long byteCount = 0;
        for (long peerBytes : receivedBytes) {
            byteCount += peerBytes;
        }
        return byteCount;
    }

    void logSummary() {
        StringJoiner events = new StringJoiner(" ");
        timeline.forEach(event -> events.add(event.name() + "=" + event.millis()));
        RecoveryStatus status = toStatus(0);
        LOGGER.info(
                "rejoined: route={} bytesByReplica={} changedBytes={} millis: {}",
                status.route(),
                status.bytesByReplica(),
                changedBytes,
                events);
    }

    /** Estimates the rest of {@code transfer}, or if that is null, of the {@code backlogBytes} of log that await execution. */
    void sampleRemainder(@Nullable Transfer transfer, long backlogBytes) {
        if (transfer != null) {
            estimator.sampleTransfer(context.getNanos(), changedBytes, transfer.estimateMissingBytes());
        } else {
            estimator.sampleReplay(context.getNanos(), hasRoute() ? backlogBytes : 0);
        }
    }

    RecoveryStatus toStatus(int pendingPartitionCount) {
        List<Long> bytesByReplica = new ArrayList<>();
        for (long byteCount : receivedBytes) {
            bytesByReplica.add(byteCount);
        }
        return new RecoveryStatus(
                route.name().toLowerCase(Locale.ROOT),
                pendingPartitionCount,
                bytesByReplica,
                changedBytes,
                List.copyOf(timeline),
                hasEvent("complete") ? null : estimator.getRemainder());
    }
}
