package io.cinnabar.consensus;

import java.util.Arrays;

/**
 * The leader's wait for fresh wall-clock readings when log time may lack a suspension or an outage. The first majority to
 * answer may contain a wrong clock, so the wait continues, with a timeout, while a majority could still be ahead.
 */
final class ClockCheck {
    /** Jumps that step nothing start this many checks at once, and then one per interval. */
    private static final int MAX_BURST_COUNT = 4;

    private static final long RATE_LIMIT_INTERVAL_MILLIS = 10_000;

    /** A connected replica answers a new leader only after up to two metadata writes, which a slow disk delays. */
    private static final long CONNECTED_TIMEOUT_MILLIS = 5_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final RaftContext context;
    /** When each replica last answered, by id - 1. */
    private final long[] responseMillis;

    /** The first round whose readings are fresh, or 0 if no check is pending. */
    private long firstRound;

    private long startMillis;
    private long quorumMillis;

    /** When a deciding reading of a connected replica was last missing. */
    private long undecidedMillis;

    /** When the whole burst is available again. */
    private long refillMillis;

    ClockCheck(RaftContext context) {
        this.context = context;
        responseMillis = new long[context.replicaCount];
        Arrays.fill(responseMillis, context.getNowMillis());
    }

    void recordResponse(int replicaId) {
        responseMillis[replicaId - 1] = context.getNowMillis();
    }

    boolean isSilent(int replicaId) {
        return replicaId != context.replicaId
                && context.getNowMillis() - responseMillis[replicaId - 1] >= CONNECTED_TIMEOUT_MILLIS;
    }

    /** Starts or restarts the check, unless the rate limit applies: a clock that keeps jumping must not delay commands. */
    void startCheck(long nextRound) {
        long nowMillis = context.getNowMillis();
        if (context.replicaCount > 1
                && refillMillis - nowMillis <= (MAX_BURST_COUNT - 1) * RATE_LIMIT_INTERVAL_MILLIS) {
            refillMillis = Math.max(refillMillis, nowMillis) + RATE_LIMIT_INTERVAL_MILLIS;
            restartCheck(nextRound);
        }
    }

    /** Discards the readings so far, whatever the rate limit. */
    void restartCheck(long nextRound) {
        firstRound = nextRound;
        startMillis = context.getNowMillis();
        quorumMillis = NEVER;
    }

    void resetRateLimit() {
        refillMillis = 0;
    }

    boolean isPending() {
        return firstRound != 0;
    }

    /** Ends the check if it is decided or has timed out. Both arrays are by id - 1, and describe the last readings. */
    void countReadings(long[] readingRounds, boolean[] isAhead) {
        RaftSettings settings = context.settings;
        int freshCount = 0;
        int aheadCount = 0;
        int connectedAheadCount = 0;
        int expectedCount = 0;
        int connectedCount = 0;
        for (int offset = 0; offset < readingRounds.length; offset++) {
            boolean isConnected = offset + 1 == context.replicaId || context.isKnownConnected(offset + 1);
            if (readingRounds[offset] >= firstRound) {
                freshCount++;
                aheadCount += isAhead[offset] ? 1 : 0;
                connectedAheadCount += isAhead[offset] && isConnected ? 1 : 0;
            } else if (startMillis - responseMillis[offset] < settings.electionTimeoutMillis()) {
                expectedCount++;
                connectedCount += isConnected ? 1 : 0;
            }
        }
        if (freshCount < context.quorumSize) {
            return;
        }
        long nowMillis = context.getNowMillis();
        quorumMillis = Math.min(quorumMillis, nowMillis);
        boolean isMajorityAhead = aheadCount >= context.quorumSize;
        if (!isMajorityAhead
                && aheadCount + connectedCount >= context.quorumSize
                && nowMillis - startMillis < CONNECTED_TIMEOUT_MILLIS) {
            undecidedMillis = nowMillis;
            return;
        }
        // A majority that is ahead steps log time in the next round, unless one of its replicas has stopped.
        long confirmationTimeoutMillis = connectedAheadCount >= context.quorumSize
                ? Math.max(CONNECTED_TIMEOUT_MILLIS, settings.electionTimeoutMillis())
                : settings.electionTimeoutMillis();
        long deadlineMillis = (quorumMillis - startMillis)
                + (isMajorityAhead
                        ? Math.max(quorumMillis, undecidedMillis) + confirmationTimeoutMillis
                        : quorumMillis + settings.graceMillis());
        if (aheadCount + expectedCount < context.quorumSize || nowMillis >= deadlineMillis) {
            firstRound = 0;
        }
    }
}
