package io.cinnabar.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Measures how far the running wall clocks drift from the leader's monotonic clock, which a time daemon slews by up to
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
    private final Map<Integer, PeerClock> clocksById = new HashMap<>();
    private long windowEndMillis;

    /** The first round of this window, and a time at which it had not started. */
    private long firstRound = Long.MAX_VALUE;

    private long firstRoundMillis;

    ClockDrift(RaftContext context) {
        this.context = context;
    }

    void observeWallClock(int peerId, long wallMillis, long round) {
        if (round >= firstRound) {
            getClock(peerId)
                    .narrowOffset(
                            wallMillis - Math.max(getMonotonicMillis(), firstRoundMillis) - TOLERANCE_MILLIS,
                            wallMillis - firstRoundMillis + TOLERANCE_MILLIS);
        }
    }

    /**
     * Returns the drift that log time must follow if a window ends now, and otherwise 0.
     *
     * @param nextRound a round that has not started yet
     * @param isNearLogTime tests the wall clock of a replica id
     */
    long collectDriftMillis(long nextRound, IntPredicate isNearLogTime) {
        long nowMillis = getMonotonicMillis();
        long driftMillis = 0;
        if (firstRound == Long.MAX_VALUE || nowMillis >= windowEndMillis) {
            driftMillis = selectDriftMillis(isNearLogTime);
            clocksById.values().forEach(PeerClock::endWindow);
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            firstRound = nextRound;
        }
        if (nextRound == firstRound) {
            firstRoundMillis = nowMillis;
        }
        return driftMillis;
    }

    /**
     * Returns the lower median of the running clocks, because late expiry destroys nothing. A daemon slews a clock
     * because it is wrong, so those near log time are preferred, within the rates that a majority bounds.
     */
    private long selectDriftMillis(IntPredicate isNearLogTime) {
        long[] drifts = listSortedDrifts(_ -> true);
        int majorityCount = context.getClockVoters().getMajorityCount();
        if (drifts.length < majorityCount) {
            return 0;
        }
        long[] nearDrifts = listSortedDrifts(isNearLogTime);
        long[] candidates = nearDrifts.length > 0 ? nearDrifts : drifts;
        return Math.clamp(
                candidates[(candidates.length - 1) / 2],
                drifts[drifts.length - majorityCount],
                drifts[majorityCount - 1]);
    }

    private long[] listSortedDrifts(IntPredicate isSelected) {
        return context.getClockVoters().stream()
                .filter(replicaId -> replicaId == context.replicaId || getClock(replicaId).hasReading)
                .filter(isSelected)
                .mapToLong(replicaId -> getClock(replicaId).getSlewMillis())
                .sorted()
                .toArray();
    }

    private PeerClock getClock(int replicaId) {
        return clocksById.computeIfAbsent(replicaId, _ -> new PeerClock());
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(context.getMonotonicNanos(), 1_000_000);
    }

    private static final class PeerClock {
        private long minOffsetMillis = Long.MIN_VALUE;
        private long maxOffsetMillis = Long.MAX_VALUE;
        private long driftMillis;
        private boolean hasReading;

        void narrowOffset(long minMillis, long maxMillis) {
            hasReading = true;
            if (minMillis > maxOffsetMillis) {
                driftMillis += minMillis - maxOffsetMillis;
            } else if (maxMillis < minOffsetMillis) {
                driftMillis += maxMillis - minOffsetMillis;
            }
            minOffsetMillis = Math.clamp(minOffsetMillis, minMillis, maxMillis);
            maxOffsetMillis = Math.clamp(maxOffsetMillis, minMillis, maxMillis);
        }

        long getSlewMillis() {
            return Math.abs(driftMillis) <= MAX_DRIFT_MILLIS ? driftMillis : 0;
        }

        void endWindow() {
            if (Math.abs(driftMillis) > MAX_DRIFT_MILLIS) {
                minOffsetMillis = Long.MIN_VALUE;
                maxOffsetMillis = Long.MAX_VALUE;
            }
            driftMillis = 0;
            hasReading = false;
        }
    }
}
