package io.cinnabar.consensus;

import io.cinnabar.cluster.ReplicaSet;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's log time. It advances with the monotonic clock and is corrected toward the time that a majority of wall
 * clocks has reached: by at most 1% of the elapsed time, or by a forward step, as after an outage of the whole cluster.
 * It also follows a majority's {@link ClockDrift drift} from the monotonic clock. A minority of wrong clocks can therefore
 * neither expire holds early nor stop their expiry. After an election or a jump of the leader's wall clock, it is not
 * established until a {@link ClockCheck} ends. Nor is it while it withholds a step that exceeds the {@link StepLimit}.
 */
final class LogClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogClock.class);
    private static final double MAX_SLEW_RATE = 0.01;
    private static final double MAX_DRIFT_RATE = 0.25;

    /** Log time steps if it is further behind than this, and a wall clock that gains more in one tick has jumped. */
    static final long STEP_THRESHOLD_MILLIS = 1_000;

    private static final int MAX_JUMPS_PER_CHECK = 4;

    /** A wall clock that is this far behind the last entry is wrong, not merely imprecise. */
    private static final long IMPLAUSIBLE_LAG_MILLIS = 60_000;

    private final RaftContext context;
    /** The last reading of each replica, by id, or 0. Readings are not extrapolated. */
    private final long[] wallReadings;

    /** The round that each reading answered, so it was taken after that round had started. */
    private final long[] readingRounds;

    private final boolean[] isAhead;

    /** For each clock in {@link #isAhead}, the first round that started after it was seen ahead. */
    private final long[] confirmationRounds;

    /** When each replica last answered, by id. */
    private final long[] responseMillis;

    private final ClockDrift drift;
    private double pendingDriftMillis;
    private double timeMillis;
    private long lastNanos;
    private long lastJumpMillis;

    /** Null while log time is established. */
    private @Nullable ClockCheck check;

    /** The jumps of this replica's wall clock since log time was last established. */
    private int jumpCount;

    private StepLimit.Verdict stepVerdict = StepLimit.Verdict.ALLOWED;

    LogClock(RaftContext context) {
        this.context = context;
        wallReadings = new long[ReplicaSet.ID_LIMIT];
        readingRounds = new long[ReplicaSet.ID_LIMIT];
        isAhead = new boolean[ReplicaSet.ID_LIMIT];
        confirmationRounds = new long[ReplicaSet.ID_LIMIT];
        responseMillis = new long[ReplicaSet.ID_LIMIT];
        Arrays.fill(responseMillis, context.getNowMillis());
        drift = new ClockDrift(context);
    }

    /** @param round 0 for a reading from the election */
    void observeWallClock(int replicaId, long wallMillis, long round) {
        if (round >= readingRounds[replicaId]) {
            wallReadings[replicaId] = wallMillis;
            readingRounds[replicaId] = round;
        }
        if (replicaId != context.replicaId) {
            responseMillis[replicaId] = context.getNowMillis();
            drift.observeWallClock(replicaId, wallMillis, round);
            if (round > 0 && isEstablished()) {
                context.timeBound.setClockAccurate(replicaId, isNearLogTime(wallMillis));
            }
        }
    }

    /**
     * Continues from the log, once the clocks of this replica and of its voters have been observed.
     *
     * @param maxReadings by id, the most that each clock shows now, or 0; a vote can be of any age
     */
    void start(long[] maxReadings) {
        // Only a process that may follow an outage lets the log lower the number of clocks that a step needs.
        boolean mayFollowOutage = !context.timeBound.hasKnownEstablishedTime();
        ClockCheck firstCheck =
                new ClockCheck(context, mayFollowOutage ? context.log.getLastLogTime() - IMPLAUSIBLE_LAG_MILLIS : 0);
        check = firstCheck;
        timeMillis = (double) context.getExtrapolatedLogTime();
        long startReading = selectStartReading();
        if (context.log.getLastLogTime() == 0 || reviewStep(startReading)) {
            timeMillis = Math.max(timeMillis, (double) startReading);
        }
        lastNanos = context.getMonotonicNanos();
        lastJumpMillis = context.timeBound.getJumpMillis();
        boolean hasJumped = context.getWallMillis() - wallReadings[context.replicaId] > STEP_THRESHOLD_MILLIS;
        for (int peerId : context.getPeerIds()) {
            if (maxReadings[peerId] != 0 && !hasJumped) {
                firstCheck.observeWallClock(peerId, maxReadings[peerId]);
            }
        }
        advanceCheck(firstCheck);
        if (streamReadings().anyMatch(this::isFarFromLogTime)) {
            LOGGER.warn(
                    "wall clocks differ from logTime={}: wallMillis={} in the order of the ids, 0 if unknown",
                    getLogTime(),
                    Arrays.toString(streamReadings().toArray()));
        }
    }

    private LongStream streamReadings() {
        return context.getClockVoters().stream().mapToLong(id -> wallReadings[id]);
    }

    private long getMajorityReading() {
        return context.getClockVoters().getMajorityValue(id -> wallReadings[id]);
    }

    private boolean isAheadOfLogTime(long reading) {
        return reading - getLogTime() > STEP_THRESHOLD_MILLIS;
    }

    private boolean isFarFromLogTime(long reading) {
        return reading != 0 && Math.abs(reading - timeMillis) > ClockCheck.TOLERANCE_MILLIS;
    }

    /**
     * Only wall clocks measure an outage that preceded this process. Those far behind the log are among the wrong
     * minority, so fewer of the others can be wrong. Returns the lowest reading that cannot be behind or, if that one
     * may be ahead, the highest that cannot be ahead.
     */
    private long selectStartReading() {
        int maxWrongCount = context.getClockVoters().getMajorityCount() - 1 - countImplausibleReadings();
        long[] plausibleReadings = streamReadings()
                .filter(reading -> reading != 0 && !isImplausible(reading))
                .sorted()
                .toArray();
        int rank = Math.min(maxWrongCount, plausibleReadings.length - 1 - maxWrongCount);
        return rank >= 0 ? plausibleReadings[rank] : getMajorityReading();
    }

    private boolean isImplausible(long reading) {
        return check != null && check.isImplausible(reading);
    }

    private int countImplausibleReadings() {
        return (int) streamReadings().filter(this::isImplausible).count();
    }

    /** @param nextRound a round that has not started yet */
    void tick(long nextRound) {
        double elapsedMillis = Math.max(0, context.getMonotonicNanos() - lastNanos) / 1e6;
        lastNanos = context.getMonotonicNanos();
        pendingDriftMillis +=
                (double) drift.collectDriftMillis(nextRound, replicaId -> isNearLogTime(wallReadings[replicaId]));
        double maxDriftMillis = MAX_DRIFT_RATE * elapsedMillis;
        double driftMillis = Math.clamp(pendingDriftMillis, -maxDriftMillis, maxDriftMillis);
        pendingDriftMillis -= driftMillis;
        timeMillis += elapsedMillis + driftMillis;
        if (context.timeBound.getJumpMillis() != lastJumpMillis && !context.isAlone()) {
            lastJumpMillis = context.timeBound.getJumpMillis();
            jumpCount++;
            check = check != null ? check : new ClockCheck(context, /* minPlausibleReading= */ 0);
        }
        observeWallClock(context.replicaId, context.getWallMillis(), Long.MAX_VALUE);
        long wallMillis = findConfirmedWallMillis(nextRound);
        if (check != null && countImplausibleReadings() > 0) {
            wallMillis = Math.min(wallMillis, selectStartReading());
        }
        long stepMillis = wallMillis - getLogTime();
        // A single replica has no second clock to tell a jump from a correction, so it steps only at its start.
        boolean isStepDue = stepMillis > STEP_THRESHOLD_MILLIS && (!context.isAlone() || check != null);
        if (!reviewStep(isStepDue ? wallMillis : getLogTime())) {
            pendingDriftMillis = 0;
        } else if (isStepDue) {
            LOGGER.warn("a majority of wall clocks is ahead, so log time advances by stepMillis={}", stepMillis);
            timeMillis += (double) stepMillis;
            pendingDriftMillis = 0;
        } else {
            double errorMillis = computeErrorMillis();
            // After a pause every reading is old, and looks behind.
            double maxSlewMillis = MAX_SLEW_RATE * Math.min(elapsedMillis, STEP_THRESHOLD_MILLIS);
            timeMillis += Math.clamp(errorMillis, -maxSlewMillis, maxSlewMillis);
        }
        if (check != null) {
            advanceCheck(check);
        } else if (isEstablished()) {
            context.timeBound.setEstablishedTime(getLogTime());
        }
    }

    /** Returns whether log time may step to {@code targetTime}. Otherwise it is not established until a later call. */
    private boolean reviewStep(long targetTime) {
        StepLimit.Verdict verdict = context.timeBound.stepLimit.judgeStep(getLogTime(), targetTime, check);
        if (verdict == StepLimit.Verdict.WITHHELD && stepVerdict != verdict) {
            LOGGER.warn(
                    "requests are refused until the wall clocks are corrected, or `cinnabar confirm-time` confirms their step from logTime={} to wallTime={}",
                    Instant.ofEpochMilli(getLogTime()),
                    Instant.ofEpochMilli(targetTime));
        }
        stepVerdict = verdict;
        return verdict == StepLimit.Verdict.ALLOWED;
    }

    private void advanceCheck(ClockCheck pendingCheck) {
        if (stepVerdict != StepLimit.Verdict.ALLOWED) {
            pendingCheck.requestReadings();
            return;
        }
        boolean wasUnsynchronized = pendingCheck.isUnsynchronized();
        long establishedTime = context.isAlone() ? getLogTime() : pendingCheck.findEstablishedTime(getLogTime());
        if (establishedTime != ClockCheck.NOT_ESTABLISHED) {
            timeMillis = Math.max(timeMillis, (double) establishedTime);
            // Each extrapolation omits some delay. Beside a slow clock no majority corrects it, so it would add up.
            long nearReading =
                    streamReadings().filter(this::isNearLogTime).min().orElse(0);
            timeMillis = Math.max(timeMillis, (double) nearReading);
            context.timeBound.setEstablishedTime(getLogTime());
            check = null;
            jumpCount = 0;
            return;
        }
        pendingCheck.requestReadings();
        if (pendingCheck.isUnsynchronized() && !wasUnsynchronized) {
            LOGGER.warn(
                    "requests are refused until a majority of wall clocks agrees: logTime={}, wallMillis={} in the order of the ids, 0 if unknown",
                    getLogTime(),
                    Arrays.toString(streamReadings().toArray()));
        }
    }

    void handleResponse(int from, RaftMessage.ClockResponse response) {
        if (check != null) {
            check.handleResponse(from, response);
        }
    }

    private boolean isNearLogTime(long reading) {
        return Math.abs(reading - timeMillis) <= STEP_THRESHOLD_MILLIS;
    }

    private boolean isSilent(int replicaId) {
        return replicaId != context.replicaId
                && context.getNowMillis() - responseMillis[replicaId] >= ClockCheck.RESPONSE_TIMEOUT_MILLIS;
    }

    /**
     * Returns how far a majority is ahead of log time. A silent replica's reading ages, and must not count as behind: beside
     * one slow clock, log time would lose 1% of the silence, and the step at its end would expire holds early.
     */
    private double computeErrorMillis() {
        double errorMillis = getMajorityReading() - timeMillis;
        if (errorMillis >= 0) {
            return errorMillis;
        }
        long maxReading =
                context.getClockVoters().getMajorityValue(id -> isSilent(id) ? Long.MAX_VALUE : wallReadings[id]);
        return Math.min(0, maxReading - timeMillis);
    }

    boolean isFarAhead(int replicaId) {
        return wallReadings[replicaId] - timeMillis > ClockCheck.TOLERANCE_MILLIS;
    }

    ClockState getState() {
        if (isEstablished()) {
            return ClockState.ESTABLISHED;
        }
        return stepVerdict == StepLimit.Verdict.WITHHELD || (check != null && check.isUnsynchronized())
                ? ClockState.UNSYNCHRONIZED
                : ClockState.UNKNOWN;
    }

    boolean isEstablished() {
        return check == null && stepVerdict == StepLimit.Verdict.ALLOWED;
    }

    /** Returns true, at growing intervals, while another leader may reach the clocks that this one lacks. */
    boolean pollHandOver() {
        return check != null && stepVerdict == StepLimit.Verdict.ALLOWED && check.pollHandOver();
    }

    /** Returns whether this replica's wall clock keeps jumping before its peers can refute a suspension. */
    boolean isOwnClockUnstable() {
        return jumpCount > MAX_JUMPS_PER_CHECK;
    }

    long getLogTime() {
        return (long) timeMillis;
    }

    /**
     * Returns the time that a majority had reached at once. Clocks that were ahead one after another do not add up,
     * however late their readings arrive: each must still be ahead after all of them were seen ahead.
     */
    private long findConfirmedWallMillis(long nextRound) {
        int[] voterIds = context.getClockVoters().toArray();
        for (int id : voterIds) {
            boolean wasAhead = isAhead[id];
            isAhead[id] = isAheadOfLogTime(getStepReading(id));
            if (isAhead[id] && !wasAhead) {
                confirmationRounds[id] = nextRound;
            }
        }
        // Any of these rounds may confirm a majority, so another clock that keeps crossing the threshold delays
        // nothing.
        long wallMillis = 0;
        for (int id : voterIds) {
            if (isAhead[id]) {
                wallMillis = Math.max(wallMillis, findReadingSinceRound(confirmationRounds[id]));
            }
        }
        return wallMillis;
    }

    /** A clock that is proven wrong supports any step, which lowers the number of other clocks that the step needs. */
    private long getStepReading(int id) {
        return isImplausible(wallReadings[id]) ? Long.MAX_VALUE : wallReadings[id];
    }

    /** Counts only the readings from {@code minRound} on of the clocks that were ahead before it. */
    private long findReadingSinceRound(long minRound) {
        return context.getClockVoters()
                .getMajorityValue(
                        id -> isAhead[id] && confirmationRounds[id] <= minRound && readingRounds[id] >= minRound
                                ? getStepReading(id)
                                : 0);
    }
}
