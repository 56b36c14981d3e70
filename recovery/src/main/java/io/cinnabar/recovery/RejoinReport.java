package io.cinnabar.recovery;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.plan.Route;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the current or latest rejoin did. A rejoin may consist of several plans. Confined to the core thread. */
final class RejoinReport {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinReport.class);

    private final SourceSet sources;
    private final Timeline timeline;
    private Route route = Route.NONE;
    private long changedBytes;
    private boolean isOpen = true;

    RejoinReport(RecoveryContext context, SourceSet sources) {
        this.sources = sources;
        timeline = new Timeline(context);
    }

    Timeline getTimeline() {
        return timeline;
    }

    boolean isOpen() {
        return isOpen;
    }

    /** Returns whether the unfinished rejoin has already chosen a transfer. */
    boolean isTransferOpen() {
        return isOpen && route == Route.TRANSFER;
    }

    void recordPlan(Route plannedRoute) {
        if (!isOpen) {
            isOpen = true;
            route = Route.NONE;
            changedBytes = 0;
            timeline.clear();
            sources.resetReceivedBytes();
        }
        // A replay that follows a transfer only finishes it.
        route = route == Route.TRANSFER ? route : plannedRoute;
        timeline.recordEvent("plan");
    }

    void addChangedBytes(long byteCount) {
        changedBytes += byteCount;
    }

    void finish() {
        isOpen = false;
        LOGGER.info(
                "rejoined: route={} bytesByReplica={} changedBytes={} millis: {}",
                getRouteName(),
                sources.getReceivedBytesByReplica(),
                changedBytes,
                timeline);
    }

    RecoveryStatus toStatus(int pendingSegmentCount, long transferringBytes) {
        return new RecoveryStatus(
                getRouteName(),
                pendingSegmentCount,
                sources.getReceivedBytesByReplica(),
                changedBytes + transferringBytes,
                timeline.getEvents());
    }

    private String getRouteName() {
        return route.name().toLowerCase(Locale.ROOT);
    }
}
