package io.cinnabar.consensus;

import java.util.Arrays;

/**
 * Measures how far a majority of wall clocks drifts from the leader's monotonic clock, which a time daemon slews by up to
 * 10%. A reading was taken between the start of the round that it answers and its arrival, which bounds the offset of the
 * two clocks. Only an offset that leaves those bounds is drift, so a changing network delay is none.
 */
final class ClockDrift {
    private static final long WINDOW_MILLIS = 1_000;

    /** A clock that moves further in one window was set, not slewed. */
    private static final long MAX_DRIFT_MILLIS = WINDOW_MILLIS / 4;

    /** Both clocks are read only at ticks, which are up to 25 ms apart. */
    private static final long TOLERANCE_MILLIS = 30;

    private final RaftContext context;
    private final PeerClock[] clocks;
    private long windowEndMillis;

    /** The first round of this window, and a time at which it had not started. */
    private long firstRound = Long.MAX_VALUE;

    private long firstRoundMillis;

    ClockDrift(RaftContext context) {
        this.context = context;
        clocks = new PeerClock[context.replicaCount];
        Arrays.setAll(clocks, _ -> new PeerClock());
    }

    void observeWallClock(int peerId, long wallMillis, long round) {
        if (round >= firstRound) {
            clocks[peerId - 1].narrowOffset(
                    wallMillis - Math.max(getMonotonicMillis(), firstRoundMillis) - TOLERANCE_MILLIS,
                    wallMillis - firstRoundMillis + TOLERANCE_MILLIS);
        }
    }

    /**
     * Returns the median drift if a window ends now, and otherwise 0. The leader and silent peers count as not drifting.
     *
     * @param nextRound a round that has not started yet
     */
    long collectDriftMillis(long nextRound) {
        long nowMillis = getMonotonicMillis();
        long driftMillis = 0;
        if (firstRound == Long.MAX_VALUE || nowMillis >= windowEndMillis) {
            driftMillis = context.getQuorumValue(
                    Arrays.stream(clocks).mapToLong(PeerClock::endWindow).toArray());
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            firstRound = nextRound;
        }
        if (nextRound == firstRound) {
            firstRoundMillis = nowMillis;
        }
        return driftMillis;
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(context.getMonotonicNanos(), 1_000_000);
    }

    private static final class PeerClock {
        private long minOffsetMillis = Long.MIN_VALUE;
        private long maxOffsetMillis = Long.MAX_VALUE;
        private long driftMillis;

        void narrowOffset(long minMillis, long maxMillis) {
            if (minMillis > maxOffsetMillis) {
                driftMillis += minMillis - maxOffsetMillis;
            } else if (maxMillis < minOffsetMillis) {
                driftMillis += maxMillis - minOffsetMillis;
            }
            minOffsetMillis = Math.clamp(minOffsetMillis, minMillis, maxMillis);
            maxOffsetMillis = Math.clamp(maxOffsetMillis, minMillis, maxMillis);
        }

        long endWindow() {
            long windowDriftMillis = driftMillis;
            driftMillis = 0;
            if (Math.abs(windowDriftMillis) <= MAX_DRIFT_MILLIS) {
                return windowDriftMillis;
            }
            minOffsetMillis = Long.MIN_VALUE;
            maxOffsetMillis = Long.MAX_VALUE;
            return 0;
        }
    }
}
