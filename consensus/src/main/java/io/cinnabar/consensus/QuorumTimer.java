package io.cinnabar.consensus;

/**
 * Times how long a leader's quorum takes to reach one round or index after another. The timeout follows the shortest
 * time, so it expires when the quorum has become slower, not because it always was slow.
 */
final class QuorumTimer {
    private static final int TIMEOUT_FACTOR = 3;

    private final RaftContext context;
    private final int electionTimeoutCount;
    private long timeoutMillis;
    private long shortestMillis = Long.MAX_VALUE;

    /** The value that is being timed, or 0. */
    private long awaitedValue;

    private long startMillis;
    private long progressMillis;

    /** The timeout is at least {@code electionTimeoutCount} times that of a follower, which grows with distance. */
    QuorumTimer(RaftContext context, int electionTimeoutCount) {
        this.context = context;
        this.electionTimeoutCount = electionTimeoutCount;
        timeoutMillis =
                context.backoff.scaleMillis((long) electionTimeoutCount * context.settings.electionTimeoutMillis());
    }

    /** Ends the wait if {@code reachedValue} suffices, and then starts one for {@code nextValue} if that is higher. */
    void update(long reachedValue, long nextValue) {
        if (awaitedValue != 0 && reachedValue >= awaitedValue) {
            awaitedValue = 0;
            shortestMillis = Math.min(shortestMillis, context.getNowMillis() - startMillis);
            timeoutMillis = TIMEOUT_FACTOR * shortestMillis;
        }
        if (awaitedValue == 0 && nextValue > reachedValue) {
            awaitedValue = nextValue;
            startMillis = context.getNowMillis();
            restartTimeout();
        }
    }

    void restartTimeout() {
        progressMillis = context.getNowMillis();
    }

    boolean isExpired() {
        return awaitedValue != 0 && context.getNowMillis() - progressMillis >= getTimeoutMillis();
    }

    long getTimeoutMillis() {
        return Math.max(timeoutMillis, electionTimeoutCount * context.getLeaderTimeoutMillis());
    }
}
