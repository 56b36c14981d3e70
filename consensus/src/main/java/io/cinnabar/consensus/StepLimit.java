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

    public static final Duration AFTER_OUTAGE = Duration.ofDays(2);

    enum Verdict {
        ALLOWED,
        /** A peer's answer may yet decide which limit applies. */
        PENDING,
        WITHHELD
    }

    private final LogTimeBound bound;
    private long minConfirmedTime;
    private long maxConfirmedTime;

    StepLimit(LogTimeBound bound) {
        this.bound = bound;
    }

    /** See {@link Raft#confirmTime}. The range has a lower end too, so that a mistyped year allows no other step. */
    void confirmTime(long wallMillis, Duration validity) {
        minConfirmedTime = wallMillis - WHILE_RUNNING.toMillis();
        maxConfirmedTime = wallMillis + validity.toMillis();
    }

    /** @param check null unless the leader is establishing log time */
    Verdict judgeStep(long logTime, long targetTime, @Nullable ClockCheck check) {
        long reachedTime = check == null ? logTime : Math.max(logTime, check.getPeerReachedTime());
        long excessMillis = targetTime - reachedTime;
        if (excessMillis <= WHILE_RUNNING.toMillis()
                || (targetTime >= minConfirmedTime && targetTime <= maxConfirmedTime)) {
            return Verdict.ALLOWED;
        }
        if (check == null || bound.hasKnownEstablishedTime() || check.hasPeerBound()) {
            return Verdict.WITHHELD;
        }
        if (check.isAwaitingResponse()) {
            return Verdict.PENDING;
        }
        return excessMillis <= AFTER_OUTAGE.toMillis() ? Verdict.ALLOWED : Verdict.WITHHELD;
    }
}
