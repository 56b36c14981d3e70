package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;

/**
 * Chooses the faster route, from the byte counts that the peers report. See journal/rejoin-images.md.
 *
 * @param missedLogBytes the entries that a replay would pull
 * @param missingStateBytes the changed lines and the new live details that a transfer would fetch
 */
public record RoutePlanner(long missedLogBytes, long missingStateBytes) {
    /** Executing a byte of log takes about as long as transferring this many bytes of state between machines. */
    public static final int LOG_BYTE_COST = 3;

    public static RoutePlanner fromStatuses(SourceSet sources) {
        long missedLogBytes = 0;
        long missingStateBytes = 0;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null) {
                missedLogBytes = Math.max(missedLogBytes, status.logBytes());
                missingStateBytes = Math.max(missingStateBytes, status.missingStateBytes());
            }
        }
        return new RoutePlanner(missedLogBytes, missingStateBytes);
    }

    /** Returns {@link Route#NONE} if neither route is possible yet. */
    public Route chooseRoute(RecoverySettings settings, boolean canReplay, boolean canTransfer) {
        if (!canReplay || !canTransfer) {
            return canReplay ? Route.REPLAY : canTransfer ? Route.TRANSFER : Route.NONE;
        }
        return switch (settings.route()) {
            case REPLAY -> Route.REPLAY;
            case TRANSFER -> Route.TRANSFER;
            // A short log is replayed however small the state is, because that needs no marker and no checkpoint.
            case AUTO ->
                missedLogBytes <= Math.max(settings.shortLogBytes(), missingStateBytes / LOG_BYTE_COST)
                        ? Route.REPLAY
                        : Route.TRANSFER;
        };
    }
}
