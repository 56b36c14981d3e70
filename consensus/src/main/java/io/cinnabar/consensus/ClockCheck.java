package io.cinnabar.consensus;

import static io.cinnabar.consensus.LogClock.STEP_THRESHOLD_MILLIS;
import static io.cinnabar.consensus.LogTimeBound.UNBOUNDED;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.ClockResponse;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides whether a leader's log time includes every outage and suspension. That takes an upper bound on the correct
 * time: the highest of a majority of wall clocks that agree, a running process's {@link LogTimeBound}, or the leader's
 * monotonic clock if the peers' wall clocks still follow it.
 * Without one, no timeout ends the check.
 */
final class ClockCheck {
    static final long NOT_ESTABLISHED = -1;

    /** The most by which the upper bound may exceed an established log time. */
    static final long TOLERANCE_MILLIS = 10_000;

    /** A connected replica answers a new leader only after up to two metadata writes, which a slow disk delays. */
    static final long RESPONSE_TIMEOUT_MILLIS = 5_000;

    private final RaftContext context;
    private final LogTimeBound bound;
    private final long minPlausibleReading;
    private final long startMillis;

    /** By id, the most that each wall clock exceeds {@link LogTimeBound#getMaxElapsedMillis}, so no reading ages. */
    private final long[] wallOffsets;

    private final boolean[] isProvenWrong;
    private final BitSet answeredIds = new BitSet();
    private final long[] answeredRequestMillis;

    /** The lowest bound of a peer's process, as such an offset. */
    private long peerBoundOffset = UNBOUNDED;

    /** The highest log time that the monotonic clock of such a process has reached. */
    private long peerMinLogTime;

    /** The same of any peer, also one without a bound. */
    private long peerReachedTime;

    private long nextRequestMillis;
    private long handOverMillis;
    private long unboundedMillis;
    private boolean isUnsynchronized;

    /** @param minPlausibleReading a lower reading proves its clock wrong */
    ClockCheck(RaftContext context, long minPlausibleReading) {
        this.context = context;
        this.minPlausibleReading = minPlausibleReading;
        bound = context.timeBound;
        startMillis = context.getNowMillis();
        unboundedMillis = startMillis;
        handOverMillis = startMillis;
        nextRequestMillis = bound.getMaxElapsedMillis();
        wallOffsets = new long[ReplicaSet.ID_LIMIT];
        isProvenWrong = new boolean[ReplicaSet.ID_LIMIT];
        answeredRequestMillis = new long[ReplicaSet.ID_LIMIT];
        Arrays.fill(wallOffsets, UNBOUNDED);
        Arrays.fill(answeredRequestMillis, nextRequestMillis);
    }

    boolean isImplausible(long reading) {
        return reading != 0 && reading < minPlausibleReading;
    }

    /** @param maxReading the most that the replica's wall clock shows now */
    void observeWallClock(int replicaId, long maxReading) {
        wallOffsets[replicaId] = maxReading - bound.getMaxElapsedMillis();
        isProvenWrong[replicaId] = isImplausible(maxReading);
    }

    void handleResponse(int from, ClockResponse response) {
        if (response.requestMillis() < answeredRequestMillis[from]) {
            return;
        }
        answeredRequestMillis[from] = response.requestMillis();
        answeredIds.set(from);
        peerReachedTime = Math.max(peerReachedTime, response.minLogTime());
        observeWallClock(from, response.wallMillis() + bound.getMaxElapsedMillis() - response.requestMillis());
        if (response.maxLogTime() != UNBOUNDED) {
            long maxLogTime = Math.max(response.maxLogTime(), response.minLogTime());
            peerBoundOffset = Math.min(peerBoundOffset, maxLogTime - response.requestMillis());
            peerMinLogTime = Math.max(peerMinLogTime, response.minLogTime());
        }
    }

    void requestReadings() {
        if (bound.getMaxElapsedMillis() >= nextRequestMillis) {
            nextRequestMillis = bound.getMaxElapsedMillis() + context.settings.getRetryMillis();
            for (int peerId : context.getPeerIds()) {
                bound.sendRequest(peerId);
            }
        }
    }

    /** Returns whether log time has lacked a bound for so long that requests should be refused instead of delayed. */
    boolean isUnsynchronized() {
        return isUnsynchronized;
    }

    /** Returns the highest log time that a peer's monotonic clock has reached, or 0. */
    long getPeerReachedTime() {
        return peerReachedTime;
    }

    /** Returns whether a peer has run since log time was established. */
    boolean hasPeerBound() {
        return peerBoundOffset != UNBOUNDED;
    }

    /** Returns whether a connected voter has yet to answer, and is not overdue. */
    boolean isAwaitingResponse() {
        return context.getNowMillis() - startMillis < RESPONSE_TIMEOUT_MILLIS
                && context.getClockVoters().count(id -> context.isKnownConnected(id) && !answeredIds.get(id)) > 0;
    }

    /** See {@link LogClock#pollHandOver}. A connected voter with a slow disk is no reason: each term delays its answer. */
    boolean pollHandOver() {
        boolean isDue = isUnsynchronized
                && context.getNowMillis() - handOverMillis >= bound.getHandOverDelayMillis()
                && context.getClockVoters().count(id -> id != context.replicaId && !context.isKnownConnected(id)) > 0;
        if (isDue) {
            handOverMillis = context.getNowMillis();
            bound.recordHandOver();
        }
        return isDue;
    }

    /** Returns the established log time, which is at least {@code logTime}, or {@link #NOT_ESTABLISHED}. */
    long findEstablishedTime(long logTime) {
        observeWallClock(context.replicaId, context.getWallMillis());
        long wallBound = computeWallBound();
        if (wallBound <= logTime + STEP_THRESHOLD_MILLIS) {
            return logTime;
        }
        long maxTime = Math.min(
                hasMajorityNear(wallBound) ? wallBound : UNBOUNDED,
                Math.min(bound.getMaxLogTime(), bound.extrapolateOffset(peerBoundOffset)));
        if (isSuspensionRefuted(logTime)) {
            maxTime = Math.min(maxTime, logTime + STEP_THRESHOLD_MILLIS);
        }
        long minTime = Math.max(logTime, Math.min(peerMinLogTime, Math.min(maxTime, wallBound)));
        long nowMillis = context.getNowMillis();
        if (maxTime > minTime + TOLERANCE_MILLIS) {
            unboundedMillis = nowMillis;
            // A step never comes if one of the clocks that are ahead has fallen silent.
            boolean isStepPossible = mayMajorityBeAhead(logTime, /* countsMissing= */ false);
            isUnsynchronized = nowMillis - startMillis
                    >= (isStepPossible ? RESPONSE_TIMEOUT_MILLIS : context.settings.electionTimeoutMillis());
            return NOT_ESTABLISHED;
        }
        // The bound suffices, but a step is more exact, and exposes a process whose clocks both stopped.
        boolean isStepLikely =
                maxTime > minTime + STEP_THRESHOLD_MILLIS || mayMajorityBeAhead(minTime, /* countsMissing= */ false);
        long timeoutMillis = isStepLikely ? RESPONSE_TIMEOUT_MILLIS : context.settings.graceMillis();
        boolean isAwaitingStep =
                mayMajorityBeAhead(minTime, /* countsMissing= */ true) && nowMillis - unboundedMillis < timeoutMillis;
        return isAwaitingStep ? NOT_ESTABLISHED : minTime;
    }

    /** A majority includes a correct clock. The lowest readings form it, so those that are proven wrong count. */
    private long computeWallBound() {
        return bound.extrapolateOffset(context.getClockVoters().getMajorityValue(id -> wallOffsets[id]));
    }

    /**
     * Returns whether this process has run since log time was established, and is a majority with the peers whose wall
     * clocks showed log time both then and now. A jump of its own wall clock was then no suspension, unless theirs stopped
     * for exactly as long.
     */
    private boolean isSuspensionRefuted(long logTime) {
        return bound.hasKnownEstablishedTime()
                && context.getClockVoters()
                        .hasMajority(id -> id == context.replicaId
                                || (bound.wasClockAccurate(id)
                                        && answeredIds.get(id)
                                        && Math.abs(bound.extrapolateOffset(wallOffsets[id]) - logTime)
                                                <= STEP_THRESHOLD_MILLIS));
    }

    private boolean hasMajorityNear(long time) {
        return context.getClockVoters()
                .hasMajority(id -> isProvenWrong[id]
                        || Math.abs(bound.extrapolateOffset(wallOffsets[id]) - time) <= TOLERANCE_MILLIS);
    }

    /** Counts connected replicas only. Each clock that is proven wrong lowers the number that a step needs. */
    private boolean mayMajorityBeAhead(long logTime, boolean countsMissing) {
        return context.getClockVoters().hasMajority(id -> {
            long reading = bound.extrapolateOffset(wallOffsets[id]);
            boolean isAhead = reading == UNBOUNDED
                    ? countsMissing
                    : reading > logTime + STEP_THRESHOLD_MILLIS || isProvenWrong[id];
            return isAhead && (id == context.replicaId || context.isKnownConnected(id));
        });
    }
}
