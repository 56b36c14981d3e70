package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.RouteChoice;

/**
 * Chooses the route with the lower estimated time. A new process starts from typical rates, and replaces them by those
 * that it measures. Confined to the core thread.
 */
public final class RoutePlanner {
    // The initial rates are those of a new process, between a network and loopback. See journal/rejoin-planner.md.
    private static final double INITIAL_COMMANDS_PER_SECOND = 1e6;
    private static final double INITIAL_NETWORK_BYTES_PER_SECOND = 500e6;

    /** A transfer stores every changed head whole, however little of it arrives. */
    private static final double HEAD_WRITE_BYTES_PER_SECOND = 800e6;

    /** The marker's commit, the listing and the checkpoint's syncs. */
    private static final double TRANSFER_SETUP_SECONDS = 0.3;

    /** Without a commit, a transfer first waits for its marker to time out, and then has a single source. */
    private static final double MARKER_TIMEOUT_SECONDS = 1.5;

    private static final int SINGLE_SOURCE_SLOWDOWN = 3;

    /** A shorter sample measures latency and uncompiled code rather than a rate. */
    private static final double MIN_SAMPLE_SECONDS = 3;

    /** Until the details are loaded, compactions wait for the disk, and commands take this many times as long. */
    private static final int LOADING_SLOWDOWN = 5;

    private static final double LOAD_BYTES_PER_SECOND = 500e6;

    /** Both estimates are rough, so a running transfer yields only to a replay that is this many times faster. */
    private static final int SWITCH_FACTOR = 4;

    /** Peers pay for a transfer, so it moves over half of the state only if the missed log is this share of that. */
    private static final double MIN_MISSED_SHARE = 0.1;

    /** An outage is short while the missed log is under this share of the stored heads. */
    private static final double SHORT_OUTAGE_SHARE = 0.25;

    /** Fewer details arrive within seconds, and a second pass would delay the vote by more than it gains. */
    private static final long MIN_HEADS_FIRST_DETAILS_BYTES = 3L << 30;

    private final RouteChoice choice;
    private double commandsPerSecond = INITIAL_COMMANDS_PER_SECOND;
    private double networkBytesPerSecond = INITIAL_NETWORK_BYTES_PER_SECOND;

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
            case TRANSFER, HEADS_FIRST -> true;
            case AUTO -> estimateTransferSeconds(gap) < estimateReplaySeconds(gap) && isTransferProportionate(gap);
        };
        return isTransferPreferred && canTransfer ? Route.TRANSFER : Route.REPLAY;
    }

    /**
     * Takes the network's rate from a running transfer of {@code gap}, and returns whether a replay would end much
     * sooner at that rate.
     *
     * @param installedShare the fraction of the segments that have arrived
     */
    public boolean reviewTransfer(Gap gap, long receivedBytes, double installedShare, long elapsedNanos) {
        double seconds = (double) elapsedNanos / 1e9;
        if (seconds < MIN_SAMPLE_SECONDS || receivedBytes == 0) {
            return false;
        }
        networkBytesPerSecond = (double) receivedBytes / seconds;
        // Both are too high: the gap's estimate is cautious, and busy segments, which are large, arrive first.
        double remainingBytes = Math.min(
                (double) (gap.getTransferBytes() - receivedBytes), (double) receivedBytes * (1 / installedShare - 1));
        double replaySeconds = (double) gap.storedHeadBytes() / LOAD_BYTES_PER_SECOND + estimateReplaySeconds(gap);
        return choice == RouteChoice.AUTO && SWITCH_FACTOR * replaySeconds < remainingBytes / networkBytesPerSecond;
    }

    /**
     * Returns whether a transfer should send heads as deltas, for which it reads the stored ones. On one machine that
     * takes longer than the bytes it saves, so only a short outage does it there. See journal/rejoin-delta.md.
     */
    public static boolean shouldUseDeltas(Gap gap, boolean arePeersOnThisMachine) {
        return !arePeersOnThisMachine
                || (double) gap.missedLogBytes() < SHORT_OUTAGE_SHARE * (double) gap.storedHeadBytes();
    }

    /**
     * Returns whether a transfer should move the heads first, so that the replica serves while the details arrive. See
     * journal/rejoin-large-state.md.
     *
     * @param isFirstAttempt false for a rejoin's later transfers: the peers' release may be unable to send heads alone,
     *     or details may have kept the log from arriving before the peers discarded it
     */
    public boolean shouldMoveHeadsFirst(Gap gap, boolean isCheckpointTrusted, boolean isFirstAttempt) {
        // A replica that has lost its state may not serve before it votes, and nothing is served without a majority.
        boolean canServeEarly = isCheckpointTrusted && gap.storedBytes() > 0 && gap.canPeersCommit();
        boolean isLarge = gap.stateBytes() - gap.storedHeadBytes() >= MIN_HEADS_FIRST_DETAILS_BYTES;
        return isFirstAttempt && (choice == RouteChoice.HEADS_FIRST || (canServeEarly && isLarge));
    }

    /** Updates the rate that limited a finished replay of {@code gap}. */
    public void recordReplay(Gap gap, long durationNanos) {
        double seconds = (double) durationNanos / 1e9;
        if (seconds < MIN_SAMPLE_SECONDS) {
            return;
        }
        if (estimatePullSeconds(gap) < estimateReplaySeconds(gap)) {
            commandsPerSecond = (commandsPerSecond + (double) gap.replayCommandCount() / seconds) / 2;
        } else {
            networkBytesPerSecond = (networkBytesPerSecond + (double) gap.missedLogBytes() / seconds) / 2;
        }
    }

    private double estimateReplaySeconds(Gap gap) {
        double executionSeconds = (double) gap.replayCommandCount() / commandsPerSecond;
        double loadSeconds = (double) gap.unloadedBytes() / LOAD_BYTES_PER_SECOND;
        return Math.max(
                estimatePullSeconds(gap),
                Math.min(LOADING_SLOWDOWN * executionSeconds, loadSeconds + executionSeconds));
    }

    private static boolean isTransferProportionate(Gap gap) {
        return 2 * gap.getTransferBytes() <= gap.stateBytes()
                || (double) gap.missedLogBytes() >= MIN_MISSED_SHARE * (double) gap.getTransferBytes();
    }

    private double estimatePullSeconds(Gap gap) {
        return (double) gap.missedLogBytes() / networkBytesPerSecond;
    }

    private double estimateTransferSeconds(Gap gap) {
        double seconds = TRANSFER_SETUP_SECONDS
                + (double) gap.storedHeadBytes() / HEAD_WRITE_BYTES_PER_SECOND
                + (double) gap.getTransferBytes() / networkBytesPerSecond;
        return gap.canPeersCommit() ? seconds : MARKER_TIMEOUT_SECONDS + SINGLE_SOURCE_SLOWDOWN * seconds;
    }
}
