package io.cinnabar.consensus;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the part of a step of log time that only wall clocks show. A majority of them can be wrong at once, as from one
 * time server, and a step retires departures for good. A larger step needs an operator, since it may be a real outage.
 */
public final class StepLimit {
    /** Applies while a process has run since log time was established, which leaves only a suspension. */
    public static final Duration WHILE_RUNNING = Duration.ofMinutes(15);

    static final Duration AFTER_OUTAGE = Duration.ofDays(2);

    enum Verdict {
        ALLOWED,
        /** A peer's answer may yet decide which limit applies. */
        PENDING,
        WITHHELD
    }

    private final LogTimeBound bound;
    private long confirmedTime;
    private long restoreTime;

    StepLimit(LogTimeBound bound) {
        this.bound = bound;
    }

    /** See {@link Raft#confirmTime}. */
    void confirmTime(long wallMillis) {
        confirmedTime = wallMillis;
    }

    /** See {@link Raft#setRestoreTime}. */
    void setRestoreTime(long wallMillis) {
        restoreTime = wallMillis;
    }

    /** @param check null unless the leader is establishing log time */
    Verdict judgeStep(long logTime, long targetTime, @Nullable ClockCheck check) {
        long reachedTime = check == null ? logTime : Math.max(logTime, check.getPeerReachedTime());
        if (isWithinLimit(targetTime, reachedTime, confirmedTime, WHILE_RUNNING)) {
            return Verdict.ALLOWED;
        }
        if (check == null || bound.isOutageExcluded() || check.hasPeerBound()) {
            bound.assumeClockJump();
            return Verdict.WITHHELD;
        }
        if (check.isAwaitingResponse()) {
            return Verdict.PENDING;
        }
        return isWithinLimit(targetTime, reachedTime, restoreTime, AFTER_OUTAGE) ? Verdict.ALLOWED : Verdict.WITHHELD;
    }

    /** An operator's time counts in both directions, so that a mistyped year allows no other step. */
    private static boolean isWithinLimit(long targetTime, long reachedTime, long operatorTime, Duration limit) {
        return Math.min(targetTime - reachedTime, Math.abs(targetTime - operatorTime)) <= limit.toMillis();
    }
}
