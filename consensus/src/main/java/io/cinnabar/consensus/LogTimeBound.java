package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.ClockRequest;
import io.cinnabar.consensus.RaftMessage.ClockResponse;
import java.util.BitSet;

/**
 * This process's upper bound on the correct log time, which needs no correct wall clock: an established log time, plus
 * the most that can have elapsed since. A follower renews it by asking its leader, because a message that it has not
 * asked for can be of any age. A new leader asks its peers for theirs.
 */
final class LogTimeBound {
    static final long UNBOUNDED = Long.MAX_VALUE;

    /** Bounds nothing either, but tells a new leader that the sender has run, so that there was no outage of all. */
    private static final long LOOSE_BOUND = Long.MAX_VALUE / 2;

    private static final long RENEWAL_INTERVAL_MILLIS = 1_000;
    private static final long MIN_HAND_OVER_DELAY_MILLIS = 2_000;
    private static final long MAX_HAND_OVER_DELAY_MILLIS = 16_000;

    final StepLimit stepLimit = new StepLimit(this);

    private final RaftContext context;
    private final long incarnation;

    /** The sum of the wall clock's forward jumps. A suspension stops the monotonic clock, and looks like one. */
    private long jumpMillis;

    /** The bound minus {@link #getMaxElapsedMillis}. */
    private long offsetMillis = UNBOUNDED;

    /** The forward jumps that the bound includes, and that a backward jump can revert. */
    private long revertibleMillis;

    /** The peers whose wall clocks showed the established log time when they were last read. */
    private final BitSet accurateClockIds = new BitSet();

    private long handOverDelayMillis = MIN_HAND_OVER_DELAY_MILLIS;
    /** Whether an earlier process or the peers have shown a large jump, and no log time has been established since. */
    private boolean isJumpInherited;

    private long nextRequestMillis;
    private long lastAnsweredMillis = Long.MIN_VALUE;

    /** The term whose leader last reported {@link ClockCheck#isUnsynchronized}, or -1. */
    private long unsynchronizedTerm = -1;

    LogTimeBound(RaftContext context, long incarnation) {
        this.context = context;
        this.incarnation = incarnation;
    }

    /** @param excessMillis how much further the wall clock has advanced since the last tick than the monotonic clock */
    void observeWallAdvance(long excessMillis) {
        if (excessMillis > LogClock.STEP_THRESHOLD_MILLIS) {
            jumpMillis += excessMillis;
            revertibleMillis += excessMillis;
            nextRequestMillis = Math.min(nextRequestMillis, context.getNowMillis() + context.settings.getRetryMillis());
        } else if (excessMillis < -LogClock.STEP_THRESHOLD_MILLIS && offsetMillis != UNBOUNDED) {
            long revertedMillis = Math.min(revertibleMillis, -excessMillis);
            revertibleMillis -= revertedMillis;
            offsetMillis -= revertedMillis;
        }
    }

    long getJumpMillis() {
        return jumpMillis;
    }

    /** Returns a clock with an arbitrary origin that includes pauses and suspensions. */
    long getMaxElapsedMillis() {
        return Math.floorDiv(context.getMonotonicNanos(), 1_000_000) + jumpMillis;
    }

    boolean hasKnownEstablishedTime() {
        return offsetMillis != UNBOUNDED;
    }

    /** Returns whether this replica has witnessed the time since log time was established, or the jump of its clock. */
    boolean isOutageExcluded() {
        return hasKnownEstablishedTime() || isJumpInherited;
    }

    boolean hasClockJumped() {
        return isJumpInherited || (hasKnownEstablishedTime() && revertibleMillis > StepLimit.WHILE_RUNNING.toMillis());
    }

    void assumeClockJump() {
        isJumpInherited = true;
    }

    /** Returns {@link #UNBOUNDED} unless this process has known an established log time, and no suspension since. */
    long getMaxLogTime() {
        return revertibleMillis > LogClock.STEP_THRESHOLD_MILLIS ? UNBOUNDED : extrapolateOffset(offsetMillis);
    }

    /** Returns the current value of a bound that was {@code boundOffsetMillis} above {@link #getMaxElapsedMillis}. */
    long extrapolateOffset(long boundOffsetMillis) {
        return boundOffsetMillis == UNBOUNDED ? UNBOUNDED : boundOffsetMillis + getMaxElapsedMillis();
    }

    void setEstablishedTime(long logTime) {
        replaceOffset(logTime - getMaxElapsedMillis());
    }

    private void replaceOffset(long newOffsetMillis) {
        offsetMillis = newOffsetMillis;
        revertibleMillis = 0;
        isJumpInherited = false;
        handOverDelayMillis = MIN_HAND_OVER_DELAY_MILLIS;
    }

    void setClockAccurate(int peerId, boolean isAccurate) {
        accurateClockIds.set(peerId, isAccurate);
    }

    boolean wasClockAccurate(int peerId) {
        return accurateClockIds.get(peerId);
    }

    /** Returns how long this replica leads without an established log time before it lets another one try. */
    long getHandOverDelayMillis() {
        return handOverDelayMillis;
    }

    void recordHandOver() {
        handOverDelayMillis = Math.min(2 * handOverDelayMillis, MAX_HAND_OVER_DELAY_MILLIS);
    }

    boolean isLeaderUnsynchronized() {
        return unsynchronizedTerm == context.metadata.getTerm();
    }

    void renewIfDue(int leaderId) {
        if (context.getNowMillis() >= nextRequestMillis) {
            nextRequestMillis = context.getNowMillis() + context.settings.heartbeatMillis();
            sendRequest(leaderId);
        }
    }

    /** Sends nothing during a metadata write: a deferred request yields a loose bound, and displaces other messages. */
    void sendRequest(int peerId) {
        if (context.metadata.isDurable()) {
            context.send(peerId, new ClockRequest(context.metadata.getTerm(), incarnation, getMaxElapsedMillis()));
        }
    }

    void handleRequest(int from, ClockRequest request) {
        if (!context.metadata.isDurable()) {
            return;
        }
        context.send(
                from,
                new ClockResponse(
                        context.metadata.getTerm(),
                        request.incarnation(),
                        request.requestMillis(),
                        context.getWallMillis(),
                        context.getExtrapolatedLogTime(),
                        isOutageExcluded() ? Math.min(getMaxLogTime(), LOOSE_BOUND) : UNBOUNDED,
                        context.getRole() instanceof Leader leader ? leader.getClockState() : ClockState.UNKNOWN));
    }

    void handleResponse(int from, ClockResponse response) {
        if (response.incarnation() != incarnation) {
            return;
        }
        if (context.getRole() instanceof Leader leader) {
            leader.handleClockResponse(from, response);
        } else if (response.state() != ClockState.UNKNOWN && response.requestMillis() > lastAnsweredMillis) {
            lastAnsweredMillis = response.requestMillis();
            unsynchronizedTerm = response.state() == ClockState.UNSYNCHRONIZED ? response.term() : -1;
            // The replicas that have witnessed the jump may restart next.
            isJumpInherited |= response.state() == ClockState.UNSYNCHRONIZED
                    && response.maxLogTime() != UNBOUNDED
                    && context.getWallMillis() - response.minLogTime() > StepLimit.WHILE_RUNNING.toMillis();
            if (response.state() == ClockState.ESTABLISHED) {
                renewBound(response);
                setClockAccurate(
                        from,
                        Math.abs(response.wallMillis() - response.maxLogTime()) <= LogClock.STEP_THRESHOLD_MILLIS);
            }
        }
    }

    /** Clocks drift, so a prompt response replaces even a lower bound. */
    private void renewBound(ClockResponse response) {
        long newOffsetMillis = response.maxLogTime() - response.requestMillis();
        if (getMaxElapsedMillis() - response.requestMillis() <= LogClock.STEP_THRESHOLD_MILLIS) {
            replaceOffset(newOffsetMillis);
            nextRequestMillis = context.getNowMillis() + RENEWAL_INTERVAL_MILLIS;
        } else if (newOffsetMillis < offsetMillis) {
            replaceOffset(newOffsetMillis);
        }
    }
}
