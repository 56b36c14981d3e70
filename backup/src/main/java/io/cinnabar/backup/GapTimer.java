package io.cinnabar.backup;

import java.util.concurrent.TimeUnit;

/**
 * Measures how long replicas have kept answering that they lack an archive's next entries. One that has them may only
 * be restarting. A pause of the archiver or an outage of its network does not count, since nobody was asked then.
 */
final class GapTimer {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The timeout takes more answers than a cluster has voters, so each replica is asked before it. */
    private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private boolean isRunning;
    private long lastAnswerNanos;
    private long elapsedNanos;

    void recordAnswer(long nowNanos) {
        elapsedNanos += isRunning ? Math.min(nowNanos - lastAnswerNanos, MAX_STEP_NANOS) : 0;
        lastAnswerNanos = nowNanos;
        isRunning = true;
    }

    boolean hasExpired() {
        return elapsedNanos >= TIMEOUT_NANOS;
    }

    void reset() {
        isRunning = false;
        elapsedNanos = 0;
    }
}
