package io.cinnabar.consensus;

/**
 * Times how long a leader's quorum takes to reach one round or index after another. The timeout follows the shortest
 * time, so it expires when the quorum has become slower, not because it always was slow.
 */
final class QuorumTimer {
    private static final int TIMEOUT_FACTOR = 3;

    private final RaftContext context;
    private final long minTimeoutMillis;
    private long timeoutMillis;
    private long shortestMillis = Long.MAX_VALUE;

    /** The value that is being timed, or 0. */
    private long awaitedValue;

    private long startMillis;
    private long progressMillis;

    QuorumTimer(RaftContext context, long minTimeoutMillis) {
        this.context = context;
        this.minTimeoutMillis = minTimeoutMillis;
        timeoutMillis = context.backoff.scaleMillis(minTimeoutMillis);
    }

    /** Ends the wait if {@code reachedValue} suffices, and then starts one for {@code nextValue} if that is higher. */
    void update(long reachedValue, long nextValue) {
        if (awaitedValue != 0 && reachedValue >= awaitedValue) {
            awaitedValue = 0;
            shortestMillis = Math.min(shortestMillis, context.getNowMillis() - startMillis);
            timeoutMillis = Math.max(minTimeoutMillis, TIMEOUT_FACTOR * shortestMillis);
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
        return awaitedValue != 0 && context.getNowMillis() - progressMillis >= timeoutMillis;
    }

    long getTimeoutMillis() {
        return timeoutMillis;
    }
}
