package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;

/**
 * Chooses the route that moves fewer bytes, from the counts that the peers report. See journal/rejoin-structure.md.
 *
 * @param missedLogBytes the entries that a replay would pull
 * @param stateBytes the size of the peers' state
 * @param imageBytes the part of {@code stateBytes} that commands overwrite
 * @param reusableBytes the size of the local checkpoint, or 0 if a transfer may not reuse it
 */
public record RoutePlanner(long missedLogBytes, long stateBytes, long imageBytes, long reusableBytes) {
    public static RoutePlanner fromStatuses(SourceSet sources, long reusableBytes) {
        long missedLogBytes = 0;
        long stateBytes = 0;
        long imageBytes = 0;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null) {
                missedLogBytes = Math.max(missedLogBytes, status.logBytes());
                stateBytes = Math.max(stateBytes, status.stateBytes());
                imageBytes = Math.max(imageBytes, status.imageBytes());
            }
        }
        return new RoutePlanner(missedLogBytes, stateBytes, imageBytes, reusableBytes);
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
                missedLogBytes <= Math.max(settings.shortLogBytes(), getMissingStateBytes())
                        ? Route.REPLAY
                        : Route.TRANSFER;
        };
    }

    /** Returns all images, most of whose lines change in a long outage, plus the growth of the state. */
    public long getMissingStateBytes() {
        return Math.min(stateBytes, imageBytes + Math.max(0, stateBytes - reusableBytes));
    }
}
