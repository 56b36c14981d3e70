package io.cinnabar.consensus;

import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's log time. It advances with the monotonic clock and is corrected toward the time that a majority of wall
 * clocks has reached: by at most 1% of the elapsed time, or by a forward step, as after an outage of the whole cluster.
 * It also follows a majority's {@link ClockDrift drift} from the monotonic clock. A minority of wrong clocks can therefore
 * neither expire holds early nor stop their expiry.
 */
final class LogClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogClock.class);
    private static final double MAX_SLEW_RATE = 0.01;
    private static final double MAX_DRIFT_RATE = 0.25;
    private static final long STEP_THRESHOLD_MILLIS = 1_000;

    /** A wall clock that is this far behind the last entry is wrong, not merely imprecise. */
    private static final long IMPLAUSIBLE_LAG_MILLIS = 60_000;

    private final RaftContext context;
    /** The last reading of each replica, by id - 1, or 0. Readings are not extrapolated. */
    private final long[] wallReadings;

    /** The round that each reading answered, so it was taken after that round had started. */
    private final long[] readingRounds;

    private final boolean[] isAhead;

    /** For each clock in {@link #isAhead}, the first round that started after it was seen ahead. */
    private final long[] confirmationRounds;

    private final ClockCheck check;
    private final ClockDrift drift;
    private double pendingDriftMillis;
    private double timeMillis;
    private long lastNanos;

    /** Until the first check has ended, a lower reading proves its clock wrong. It is 0 unless an outage may precede. */
    private long minPlausibleReading;

    LogClock(RaftContext context) {
        this.context = context;
        wallReadings = new long[context.replicaCount];
        readingRounds = new long[context.replicaCount];
        isAhead = new boolean[context.replicaCount];
        confirmationRounds = new long[context.replicaCount];
        check = new ClockCheck(context);
        drift = new ClockDrift(context);
    }

    /** @param round 0 for a reading from the election */
    void observeWallClock(int replicaId, long wallMillis, long round) {
        if (round >= readingRounds[replicaId - 1]) {
            wallReadings[replicaId - 1] = wallMillis;
            readingRounds[replicaId - 1] = round;
        }
        if (replicaId != context.replicaId) {
            check.recordResponse(replicaId);
            drift.observeWallClock(replicaId, wallMillis, round);
        }
    }

    /**
     * Continues from the log, once the clocks of this replica and of its voters have been observed.
     *
     * @param maxReadings by id - 1, the most that each clock shows now, or 0; a vote can be of any age
     */
    void start(long[] maxReadings) {
        minPlausibleReading = context.hasKnownLeader() ? 0 : context.log.getLastLogTime() - IMPLAUSIBLE_LAG_MILLIS;
        timeMillis = (double) Math.max(context.getExtrapolatedLogTime(), selectStartReading());
        lastNanos = context.getMonotonicNanos();
        long agreeingCount = Arrays.stream(maxReadings)
                .filter(reading -> reading != 0 && !isAheadOfLogTime(reading))
                .count();
        if (agreeingCount < context.quorumSize || hasOwnClockJumped(0)) {
            check.startCheck(/* nextRound= */ 1);
        }
        if (Arrays.stream(wallReadings).anyMatch(this::isFarFromLogTime)) {
            LOGGER.warn(
                    "wall clocks differ from logTime={}: wallMillis={} by replica id, 0 if unknown",
                    getLogTime(),
                    Arrays.toString(wallReadings));
        }
    }

    private boolean isAheadOfLogTime(long reading) {
        return reading - getLogTime() > STEP_THRESHOLD_MILLIS;
    }

    private boolean hasOwnClockJumped(double elapsedMillis) {
        return context.getWallMillis() - wallReadings[context.replicaId - 1] - elapsedMillis > STEP_THRESHOLD_MILLIS;
    }

    private boolean isFarFromLogTime(long reading) {
        return reading != 0 && Math.abs(reading - timeMillis) > 10 * STEP_THRESHOLD_MILLIS;
    }

    /**
     * Only wall clocks measure an outage that preceded this process. Those far behind the log are among the wrong
     * minority, so fewer of the others can be wrong. Returns the lowest reading that cannot be behind or, if that one
     * may be ahead, the highest that cannot be ahead.
     */
    private long selectStartReading() {
        int maxWrongCount = context.quorumSize - 1 - countImplausibleReadings();
        long[] plausibleReadings = Arrays.stream(wallReadings)
                .filter(reading -> reading != 0 && !isImplausible(reading))
                .sorted()
                .toArray();
        int rank = Math.min(maxWrongCount, plausibleReadings.length - 1 - maxWrongCount);
        return rank >= 0 ? plausibleReadings[rank] : context.getQuorumValue(wallReadings.clone());
    }

    private boolean isImplausible(long reading) {
        return reading != 0 && reading < minPlausibleReading;
    }

    private int countImplausibleReadings() {
        return (int) Arrays.stream(wallReadings).filter(this::isImplausible).count();
    }

    /** @param nextRound a round that has not started yet */
    void tick(long nextRound) {
        double elapsedMillis = Math.max(0, context.getMonotonicNanos() - lastNanos) / 1e6;
        lastNanos = context.getMonotonicNanos();
        pendingDriftMillis += (double) drift.collectDriftMillis(nextRound);
        double maxDriftMillis = MAX_DRIFT_RATE * elapsedMillis;
        double driftMillis = Math.clamp(pendingDriftMillis, -maxDriftMillis, maxDriftMillis);
        pendingDriftMillis -= driftMillis;
        timeMillis += elapsedMillis + driftMillis;
        if (!check.isPending()) {
            minPlausibleReading = 0;
        }
        if (check.isPending() && elapsedMillis > STEP_THRESHOLD_MILLIS) {
            // Readings from before a pause are no longer ahead, and would end the check without a step.
            check.restartCheck(nextRound);
        } else if (hasOwnClockJumped(elapsedMillis)) {
            check.startCheck(nextRound);
        }
        observeWallClock(context.replicaId, context.getWallMillis(), Long.MAX_VALUE);
        long wallMillis = findConfirmedWallMillis(nextRound);
        if (check.isPending() && countImplausibleReadings() > 0) {
            // A reading that decides the length of the outage may arrive after the election.
            wallMillis = Math.max(wallMillis, selectStartReading());
        }
        long stepMillis = wallMillis - getLogTime();
        // A single replica has no second clock to tell a jump from a correction.
        if (stepMillis > STEP_THRESHOLD_MILLIS && context.replicaCount > 1) {
            LOGGER.warn("a majority of wall clocks is ahead, so log time advances by stepMillis={}", stepMillis);
            timeMillis += (double) stepMillis;
            pendingDriftMillis = 0;
            check.resetRateLimit();
        } else {
            double errorMillis = computeErrorMillis();
            double maxSlewMillis = MAX_SLEW_RATE * elapsedMillis;
            timeMillis += Math.clamp(errorMillis, -maxSlewMillis, maxSlewMillis);
        }
        if (check.isPending()) {
            boolean[] isStillAhead = new boolean[wallReadings.length];
            for (int offset = 0; offset < wallReadings.length; offset++) {
                // Each implausible reading lowers the number of clocks that a step needs.
                isStillAhead[offset] = isAheadOfLogTime(wallReadings[offset]) || isImplausible(wallReadings[offset]);
            }
            check.countReadings(readingRounds, isStillAhead);
        }
    }

    /**
     * Returns how far a majority is ahead of log time. A silent replica's reading ages, and must not count as behind: beside
     * one slow clock, log time would lose 1% of the silence, and the step at its end would expire holds early.
     */
    private double computeErrorMillis() {
        double errorMillis = context.getQuorumValue(wallReadings.clone()) - timeMillis;
        if (errorMillis >= 0) {
            return errorMillis;
        }
        long[] maxReadings = new long[wallReadings.length];
        Arrays.setAll(maxReadings, offset -> check.isSilent(offset + 1) ? Long.MAX_VALUE : wallReadings[offset]);
        return Math.min(0, context.getQuorumValue(maxReadings) - timeMillis);
    }

    /**
     * Returns whether log time may be about to step. A suspension of all machines stops their monotonic clocks, and looks
     * to the leader like a jump of its own wall clock. After an outage, a slow voter looks like fast ones beside it.
     */
    boolean isStepPending() {
        return check.isPending();
    }

    long getLogTime() {
        return (long) timeMillis;
    }

    /**
     * Returns the time that a majority had reached at once. Clocks that were ahead one after another do not add up,
     * however late their readings arrive: each must still be ahead after all of them were seen ahead.
     */
    private long findConfirmedWallMillis(long nextRound) {
        for (int offset = 0; offset < wallReadings.length; offset++) {
            boolean wasAhead = isAhead[offset];
            isAhead[offset] = isAheadOfLogTime(wallReadings[offset]);
            if (isAhead[offset] && !wasAhead) {
                confirmationRounds[offset] = nextRound;
            }
        }
        // Any of these rounds may confirm a majority, so another clock that keeps crossing the threshold delays
        // nothing.
        long wallMillis = 0;
        for (int offset = 0; offset < wallReadings.length; offset++) {
            if (isAhead[offset]) {
                wallMillis = Math.max(wallMillis, context.getQuorumValue(selectReadings(confirmationRounds[offset])));
            }
        }
        return wallMillis;
    }

    /** Returns the readings from {@code minRound} on of the clocks that were ahead before it, and 0 for the others. */
    private long[] selectReadings(long minRound) {
        long[] readings = new long[wallReadings.length];
        Arrays.setAll(
                readings,
                offset -> isAhead[offset] && confirmationRounds[offset] <= minRound && readingRounds[offset] >= minRound
                        ? wallReadings[offset]
                        : 0);
        return readings;
    }
}
