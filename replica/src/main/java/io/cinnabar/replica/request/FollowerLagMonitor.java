package io.cinnabar.replica.request;

import io.cinnabar.consensus.FollowerStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Detects a follower that acknowledges entries, but long after they have committed, as behind a slow path. Confined to
 * the core thread.
 */
final class FollowerLagMonitor {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Relaying hides the lag, so it goes on for this long before the direct path is tried again. */
    private static final long HOLD_NANOS = TimeUnit.MINUTES.toNanos(1);

    private List<FollowerStatus> sampledFollowers = List.of();
    private long sampledCommitIndex;
    private long sampleNanos;
    private long lagNanos;
    private boolean hasLagged;

    boolean isSampleDue(long nowNanos) {
        return sampledFollowers.isEmpty() || nowNanos - sampleNanos >= SAMPLE_NANOS;
    }

    /** {@code followers} have the same order in each call. */
    void recordSample(List<FollowerStatus> followers, long commitIndex, long nowNanos) {
        hasLagged &= nowNanos - lagNanos < HOLD_NANOS;
        for (int index = 0; index < Math.min(followers.size(), sampledFollowers.size()); index++) {
            FollowerStatus follower = followers.get(index);
            FollowerStatus sampled = sampledFollowers.get(index);
            if (follower.isReplicating()
                    && sampled.isReplicating()
                    && follower.matchIndex() > sampled.matchIndex()
                    && follower.matchIndex() < sampledCommitIndex) {
                hasLagged = true;
                lagNanos = nowNanos;
            }
        }
        sampledFollowers = followers;
        sampledCommitIndex = commitIndex;
        sampleNanos = nowNanos;
    }

    boolean hasLaggedRecently() {
        return hasLagged;
    }
}
