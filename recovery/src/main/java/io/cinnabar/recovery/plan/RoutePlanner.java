package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the faster route. Both load the checkpoint, unless a replay continues a state that is in memory. A replay then
 * executes all log after that state, local or missed, and a transfer fetches what that log has changed. See
 * journal/rejoin-planner.md.
 *
 * @param localLogBytes the entries of the local log that a replay would execute
 * @param missedLogBytes the entries that a replay would pull
 * @param missingStateBytes the changed lines and the new live details that a transfer would fetch
 * @param isStateLoaded whether a transfer would discard a state that is in memory
 */
public record RoutePlanner(long localLogBytes, long missedLogBytes, long missingStateBytes, boolean isStateLoaded) {
    /** Executing a byte of log takes about as long as transferring this many bytes of state between machines. */
    public static final int LOG_BYTE_COST = 3;

    /** The cost in a new process, which compiles as it executes, while the live log takes much of its first speed. */
    private static final int COLD_LOG_BYTE_COST = 8;

    /** A slow replay, as in a new process on a busy machine. */
    private static final long SLOW_REPLAY_BYTES_PER_SECOND = 20_000_000;

    private static final long SLOW_LOAD_NANOS = TimeUnit.SECONDS.toNanos(5);

    public static RoutePlanner fromStatuses(SourceSet sources, long localLogBytes, boolean isStateLoaded) {
        long missedLogBytes = 0;
        long missingStateBytes = 0;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null) {
                missedLogBytes = Math.max(missedLogBytes, status.logBytes());
                missingStateBytes = Math.max(missingStateBytes, status.missingStateBytes());
            }
        }
        return new RoutePlanner(localLogBytes, missedLogBytes, missingStateBytes, isStateLoaded);
    }

    /** Returns {@link Route#NONE} if neither route is possible yet. */
    public Route chooseRoute(RecoverySettings settings, boolean canReplay, boolean canTransfer) {
        if (!canReplay || !canTransfer) {
            return canReplay ? Route.REPLAY : canTransfer ? Route.TRANSFER : Route.NONE;
        }
        return switch (settings.route()) {
            case REPLAY -> Route.REPLAY;
            case TRANSFER -> Route.TRANSFER;
            case AUTO -> isReplayFaster(settings) ? Route.REPLAY : Route.TRANSFER;
        };
    }

    /**
     * Returns how long a transfer may take until its images are verified, or {@code Long.MAX_VALUE}. The costs assume a
     * fast link. Over a slow one, a replay that needs little but the local log is faster however slowly it executes.
     */
    public long computeTransferTimeoutNanos(RecoverySettings settings) {
        return settings.route() == RouteChoice.AUTO && missedLogBytes <= settings.shortLogBytes()
                ? SLOW_LOAD_NANOS + TimeUnit.MILLISECONDS.toNanos(getLogBytes() / (SLOW_REPLAY_BYTES_PER_SECOND / 1000))
                : Long.MAX_VALUE;
    }

    /** A short log is replayed however small the state is, because that needs no marker and no checkpoint. */
    private boolean isReplayFaster(RecoverySettings settings) {
        return isStateLoaded
                ? getLogBytes() <= Math.max(settings.shortLogBytes(), missingStateBytes / LOG_BYTE_COST)
                : getLogBytes() <= Math.max(settings.getShortColdLogBytes(), missingStateBytes / COLD_LOG_BYTE_COST);
    }

    private long getLogBytes() {
        return localLogBytes + missedLogBytes;
    }
}
