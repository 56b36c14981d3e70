package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.RouteChoice;

/** Chooses the route with the lower estimated time. Confined to the core thread. */
public final class RoutePlanner {
    // The initial rates were measured in journal/rejoin-transfer.md; that of a transfer is halved for a real network.
    private static final double INITIAL_REPLAY_BYTES_PER_SECOND = 150e6;
    private static final double INITIAL_TRANSFER_BYTES_PER_SECOND = 700e6;

    /** The marker's commit, the listing and the checkpoint's syncs. */
    private static final double TRANSFER_SETUP_SECONDS = 0.3;

    /** Without a commit, a transfer first waits for its marker to time out, and then has a single source. */
    private static final double MARKER_TIMEOUT_SECONDS = 1.5;

    private static final int SINGLE_SOURCE_SLOWDOWN = 3;

    /** A transfer is paid for by the peers, so it may move at most this multiple of the log that was missed. */
    private static final int MAX_TRANSFER_AMPLIFICATION = 4;

    /** A shorter recovery measures latency rather than a rate. */
    private static final double MIN_SAMPLE_SECONDS = 0.5;

    private final RouteChoice choice;
    private double replayBytesPerSecond = INITIAL_REPLAY_BYTES_PER_SECOND;
    private double transferBytesPerSecond = INITIAL_TRANSFER_BYTES_PER_SECOND;

    public RoutePlanner(RouteChoice choice) {
        this.choice = choice;
    }

    /** Returns {@link Route#NONE} if neither route is possible yet. */
    public Route chooseRoute(Gap gap, boolean canReplay, boolean canTransfer) {
        if (!canReplay) {
            return canTransfer ? Route.TRANSFER : Route.NONE;
        }
        boolean isTransferPreferred = switch (choice) {
            case REPLAY -> false;
            case TRANSFER -> true;
            case AUTO -> isTransferFaster(gap);
        };
        return isTransferPreferred && canTransfer ? Route.TRANSFER : Route.REPLAY;
    }

    /** Updates the route's rate from a finished recovery. */
    public void recordRecovery(Route route, long byteCount, long durationNanos) {
        double seconds = (double) durationNanos / 1e9;
        if (seconds < MIN_SAMPLE_SECONDS) {
            return;
        }
        double bytesPerSecond = (double) byteCount / seconds;
        if (route == Route.REPLAY) {
            replayBytesPerSecond = (replayBytesPerSecond + bytesPerSecond) / 2;
        } else {
            transferBytesPerSecond = (transferBytesPerSecond + bytesPerSecond) / 2;
        }
    }

    private boolean isTransferFaster(Gap gap) {
        double replaySeconds = (double) gap.getReplayBytes() / replayBytesPerSecond;
        double transferSeconds = TRANSFER_SETUP_SECONDS + (double) gap.getTransferBytes() / transferBytesPerSecond;
        if (!gap.canPeersCommit()) {
            transferSeconds = MARKER_TIMEOUT_SECONDS + SINGLE_SOURCE_SLOWDOWN * transferSeconds;
        }
        return transferSeconds < replaySeconds
                && gap.getTransferBytes() <= MAX_TRANSFER_AMPLIFICATION * gap.missedLogBytes();
    }
}
